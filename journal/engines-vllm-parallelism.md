# vLLM: sharing across tensor-parallel sizes, and what it used to refuse

**The problem.** At `a42bcae` an engine of size 2 got nothing from one of size 1. The connector also refused pipelines, speculative decoding, Llama 4 and
sparse attention, and left LoRA requests off the pool.

## Parts

Most of those refusals came from one assumption: that each of vLLM's groups is one chain of objects on every worker. A worker now reports *parts*, each
a chain that follows one of vLLM's tables of pages, and a hit is what the pool has of all parts of all workers. A stage's layers, an indexer with smaller
pages and a share of the heads are each just a part. A group that vLLM rebuilds after a hit, such as a ring, has none.

## Shares of the heads

With `shared_tp_size`, each rank cuts its heads as an engine of that size would hold them. Here is a hit of 2,048 tokens with Llama-3-8B's shape (256 MiB), into host
memory from a local node. Medians of 9 in ms, as match + load, on four cores of a busy machine:

| Order in a page | 1 share | 2 | 8 |
| --- | --- | --- | --- |
| Heads first, as on a CPU | 0.6 + 41 | 0.7 + 41 | 3.2 + 65 |
| Tokens first | 1.4 + 41 | 3.9 + 76 | 10.1 + 183 |

A chain for every head would need no setting, but would make every single-GPU engine's hit 1.6 to 4.6 times as slow. So it is a setting. The size itself has left the identity,
since the layout names the share, and so MLA needs no setting.

Not built: reading a writer's whole objects by ranges, one for each head. A match would have to try every size, and a chat that moves between two sizes would be stored twice.

## LoRA

Workers digest each adapter as vLLM loads it, and report that to the scheduler. The first request for a new adapter waits one step for this. A digest in our keys is not enough:
vLLM's own cache goes by name and path, and would hand a request the old version's pages, which we would then save. So a name that has had two digests stays off the pool.
An adapter that has left the worker's memory is read once more before a load, since vLLM would otherwise find the change only after the load had ended.

## What ran

I expected EAGLE to need a GPU, since 0.36's runner without Triton has no speculation. But its runner for GPUs works on a CPU under `TRITON_INTERPRET=1`, at about 0.2 s a token.

| | How |
| --- | --- |
| Llama 4 with n-grams, sizes 2 and 1, LoRA (0.32); EAGLE, two stages (0.36) | Two servers, in the tests |
| Sizes 2 and 1 on 0.36 | The same test, once |
| MTP on 0.36 (MiMo, one module) | Once, in one engine: a miss, its own hit and the pool's had the same logprobs, and zeroed state changed them |
| N-grams with recurrent layers on 0.32 (Qwen3-Next) | Once, in one engine, with Triton's interpreter forced on: the same tokens |
| DeepSeek-V4 on 0.32, with nine parts | Two engines in turn, in the tests: the same logprobs. Its indexer matters only past 2,048 tokens, which takes twice as long, so that ran once: with 2,565, zeroing it changed them. 0.36 needs a newer kernel for its experts |
| DeepSeek-V3.2, rings | vLLM has no CPU kernels for them. Only the bytes are tested, on its descriptions of such layers |
| Pipelines on 0.32 | Its CPU runner fails without a warm-up, which the tests' settings skip |

**What went wrong.** Two EAGLE engines never hit each other at first: the draft's configuration holds a `functools.partial`, whose address entered the identity. Sizes 1 and 2
differed in `dbo_schedule`. On a GPU more settings may follow the size, which would cost hits and show in the logged identity. The tiny Gemma repeats one
token whatever one window holds, so the pipeline's test uses Llama 4.
