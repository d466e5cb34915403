# Behind LMCache, one LoRA request or a reload gave other engines wrong tokens

**How it showed.** Two vLLM engines each had an LMCache server on one pool. The first served a prompt with an adapter, and another after `reload_weights`.
The second loaded 512 tokens of each for its plain model, and gave 16 wrong tokens of 16.

**Cause.** LMCache's keys name neither, and only our documents said so.

**Fix.** Our vLLM plug-in subclasses LMCache's connector. It adds the engine's identity to the model's name, and the adapter in LMCache's server refuses keys without one.
A request with an adapter, media or embeddings gets a salt that no other engine has, and that the adapter leaves out of the pool. Once the weights may have changed, workers
give every store such a salt and fail every load, and the scheduler stops asking for either.

**What we did not build.**

| Option | Why not |
| --- | --- |
| The identity in `cache_salt` | LMCache's quotas and isolation go by the salt, so every tenant's would stop applying |
| A connector under a name of our own | Every existing configuration would lose its hits until it was edited |
| The name only in vLLM's handshake | 0.32's `MultiConnector` gives its first child's handshake to all, which would break LMCache beside NIXL. So under it the name comes with the first step |
| Sharing adapters by name | A name and a path outlive a retraining |

**Test.** `test_a_second_engine_hits_through_its_own_lmcache_and_damaged_state_would_show` and `test_keys_that_name_no_weights_are_neither_saved_nor_found_unless_asked_for`.

**Cost.** Adapters and images share nothing between engines behind LMCache. The plug-in can't tell what store LMCache's server has, so it marks keys for any.
`unmarked_keys` brings back the old behaviour, and its danger, for other engines and for LMCache's benchmark.
