# A model's identity, and an engine that outlives its cache

**The problem.** A reading of the vLLM connector found that a model's identity came from a list of five things. It left
out `max_model_len`, by which some models choose their rotary scaling, and a quantisation's options. Two engines that
differed there would have shared state, and given wrong tokens. Separately, a prompt of 2,100 tokens on a default pool
raised `ValueError` inside vLLM's step, because its one object was larger than a node.

**The choice.** The identity takes every setting and environment variable of the engine, less a list of those known not to
matter. Saves are cut to an eighth of the smallest node. Every exception in a match, load or save ends as a miss.

**What decided it.** vLLM 0.32's configuration has several hundred fields, and it reads 295 environment variables. Four
releases later, 0.36 has more than a hundred new fields, among them `sliding_window_cache_dtype` and `indexer_logits_dtype`. A
list of what matters would be wrong within a month, and silently.

## The options

| Option | Outcome |
| --- | --- |
| Add the missing settings to the list | Not built, for the reason above |
| vLLM's own `compute_hash` | Not built. It names a compiled graph. It leaves out `multimodal_config`, which changes the state, and takes the model's path, which doesn't |
| Everything, less a list (chosen) | A gap in the list costs hits. To make that visible, each worker logs its identity, and `ignore_settings` lets a user mend it |

I expected the first run with two real servers to show some field that differs from one process to the next. There was
none beyond those that I had listed by reading, in either release of vLLM or in SGLang. That says little of GPUs and Ray, which
have not been run. Only variables that the engine itself declares are taken, because Kubernetes sets `VLLM_SERVICE_HOST`
and the like for any service of that name.

The size of a batch is left out, though it changes the rounding. It does so between two steps of one engine as well.

A reviewer then found that the list had a real hole. With both its prefix cache and its processor cache off, vLLM names an image by a counter instead of
by its content. A tiny LLaVA that was given a blue image loaded the state saved for a red one, and gave wrong tokens. That configuration is now refused at
start (`34ebfa1`). SGLang's forward hooks and three of its variables were missing too (`afeda58`). So a wrong entry in the list can cost more than hits.

## Fitting a save

Halving an object until the pool accepts it needs no knowledge of the pool. But it would stop at the first size that fits, and
an object that nearly fills a node evicts everything else there. So a cache asks for the pool's status once, and again only
if a put is refused as too large.

To repeat: `.venv/bin/pytest tests/security/test_engine_survival.py`, and `test_vllm_identity.py` and `test_vllm_failures.py`
in `tests/engines/`. On `1b230a6` the tests of saves and failures end in the `ValueError`s above, and 200 failed matches log
200 warnings. The tests of the identity can't be imported there.

## An identity that depended on a cache

Two equal engines once shared nothing, in one test run. We had only the two digests, so we logged every setting of a third, and changed values until the odd digest came out. vLLM describes a model's class in a dataclass with slots,
which we had named by its `repr`. It holds a tuple when freshly made, and a list when it comes from vLLM's cache on disk. Such a dataclass is now taken apart like any other.
