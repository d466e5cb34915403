# Suspected ways to wrong tokens

Testers, all models, read or glimpsed these. A developer, also a model, followed each.

| Lead | Outcome |
| --- | --- |
| Behind LMCache the identity lacks the attention back end and the packing | True by reading, and [fixed](bugs/lmcache-kernels-unnamed.md) |
| The renaming of images trusts the front end's hashes | True by reading on vLLM 0.36, and [fixed](bugs/front-ends-hashes.md) |
| SGLang's back end may be attached after the weights have changed | Not reproduced. An engine began with SGLang's file back end, reloaded its weights and detached it. Ours was refused, twice. SGLang clears its setting at a detach, and makes no new back end without one |
| An SGLang prefill engine may be switched to decoding | Read only. That message is not among the harmless ones, so the engine leaves the pool |
| The table of pages is built once, and outlives a sleep | Read only, since a CPU's sleep frees nothing. Both releases map new memory at the same addresses, the table holds only addresses, and a sleep waits for our transfers |
| On vLLM 0.36 a hit and a miss differ, with Qwen3-Next in bfloat16 | Not reproduced without NIXL, on a CPU without AMX. For 16 prompts of 770 tokens, a miss, a hit in vLLM's own cache with no connector, and a hit from the pool all gave the same tokens |
| Asynchronous scheduling has never run on vLLM 0.32 | vLLM turns it off on a CPU. With a plug-in that turns it on again, the runs below had no wrong answer |

## Answers under load

Two engines with few pages shared a pool of three nodes, one of which was paused or killed every 5 s or so. Ten clients sent prompts of 620 to 1,600 tokens with shared prefixes and four priorities, for 40 to 60 s. In vLLM they aborted about an eighth.
LMCache's own cache was cleared now and then. Each answer was compared with that of an engine with no connector, in float32. There was one run of each, and the script is not in the repository.

| Engine | Answers | Wrong | Preemptions | MB loaded |
| --- | --- | --- | --- | --- |
| vLLM 0.36, Llama | 482 | 0 | 188 | 549 |
| vLLM 0.32, Llama, asynchronous | 709 | 0 | 144 | 818 |
| vLLM 0.32, Gemma-3, asynchronous | 393 | 0 | 92 | 451 |
| LMCache, Llama | 547 | 0 | 115 | 402 |
| SGLang, Llama | 262 | 0 | 0 | 138 |

No load from the pool failed in these runs, and SGLang retracted nothing, so they say nothing of either. The script was not run on the code before the fixes.
