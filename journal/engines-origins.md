# A connector saves only state whose origin it knows

**The problem.** The connector saved every block below a request's `num_computed_tokens`. vLLM means by that "need not be computed", which is less than "is right for these weights".
Two testers' scripts got wrong tokens from the pool that way ([one](bugs/never-computed-blocks-saved.md), [two](bugs/decoder-saved-others-state.md)). The engine's own mistake ends with its cache. In the pool it reaches every engine, and stays.

## How a block gets its contents

By reading vLLM 0.32 and 0.36, LMCache 0.5.7 and SGLang 1.0.1.

| Way | Before | Now |
| --- | --- | --- |
| Computed by a step that ran | Right | Saved |
| Scheduled, and taken back in the same step for a more urgent request | Entered in vLLM's cache, hit, and saved | Taken out of vLLM's cache before anyone can hit it |
| Computed, then preempted or aborted | Right: a step that was sent runs, and saves follow it in order | Saved, less the tokens in flight |
| Loaded from the pool | Right | Saved, which stores nothing unless it was evicted |
| Loaded in part, or aborted while it loads | Right: vLLM caches only what loaded, and a request that has yet to run is not saved. But [LMCache counted it](bugs/lmcache-stored-ahead-of-the-prefill.md) | The same, and LMCache is held to vLLM's count |
| Drafted | Right: only accepted tokens have hashes, and the last few are left out | The same |
| Drafted, or a step ahead in a recurrent layer, at the end of a streaming session's turn | Read, not run: 0.32 drops the tokens past a stop but still counts them, and neither release can undo a step in a recurrent state | Such sessions are not saved |
| Supplied by another connector, within a step or not | Saved | Not saved |
| Hit in vLLM's cache, or computed on top of a hit | Saved | Saved only if every page of the hit is known |
| Fetched from vLLM's cache for a checkpoint, from another request | Saved | Only if that page is known |

SGLang enters only computed tokens in its tree, and itself keeps out those of a failed load, of replaced embeddings and of a fake transfer. What it lacks is any mark for state from a prefill engine or an external linker.
A back end sees only pages of the host's memory, so such an engine saves nothing. That was read, and is tested on the back end alone: `test_a_decoder_behind_a_prefill_engine_saves_nothing`.

## Options

| Option | Outcome |
| --- | --- |
| Save only the tokens that we saw scheduled for this request | Not built. What is computed on top of a wrong prefix is wrong too, and a hit on right pages could never fill a hole in the pool |
| Mark requests, and not pages | Not built. It misses the next request, which hits the same pages |
| Save nothing in an engine that has a second connector, and refuse priority scheduling | Not built. The documented prefill engine beside NIXL would stop saving |
| Note, for each page, which run of which request filled it | **Chosen.** A run is known if its hit was, and if no other connector gave it tokens |

The connector's interface shows neither the hit nor the tokens of other connectors, so `origins.py` wraps `allocate_slots` and `get_new_blocks`. A page that was handed out in any other way is unknown.
On 0.36 a connector may hear of its load some steps after the allocation, so a run counts as supplied by others until ours claims those tokens.

The rule that saved nothing before a request's first token, beside a connector that loads within a step, is gone. Such a request is now never saved.

## Costs

- A decoder behind NIXL no longer saves its answers, so the prefill engine computes them again in the next turn. Nor does SGLang's, which leaves its `--disaggregation-decode-enable-offload-kvcache` without effect. The same goes for state that returns from another connector's offloading.
- The scheduler does a little more for each running request in each step. It was not measured.
- Nothing tells a wrong object from a right one, so every engine's identity has changed, and the cache of attention state begins empty.
