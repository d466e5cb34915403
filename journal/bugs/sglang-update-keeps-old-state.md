# With nodes paused, SGLang kept the old weights' state through an update

**Found by.** A tester of the connectors, a model.

**How it showed.** With two of three nodes paused, an idle SGLang was sent `/update_weights_from_disk`. It replaced the weights, answered 400 because "requests are still running", and served on from its old cache: 6 of 6 answers were wrong. Nothing wrong reached the pool.

**Cause.** SGLang flushes after it has loaded the weights, and refuses to while a transfer is under way. Saves that waited for the pool were such transfers. A paused scheduler doesn't even collect those that have ended.

**Fix.** Before a message that changes the weights and asks for a flush, the scheduler collects transfers until none is left (`sglang/updates.py`). The weights are distrusted by then, so queued saves and matches end at once.
The ranks vote on each turn, since collecting is a collective. Waiting inside SGLang's flush would overlap with the loading, but a rank whose loading fails never gets there, and the others would hang.
The wait has a limit, 10 s more than the longest timeout, because state that is staged for a waiting request counts as a transfer and never ends by itself. Past the limit, SGLang refuses as it did before.

**The price.** While the pool is in trouble, an update takes up to `save_timeout` longer.

**Not changed.** A `/flush_cache` of its own, or `release_memory_occupation`, is still refused while a save is under way. Each then changes nothing, says so, and can be sent again.

**Test.** `test_an_update_empties_the_engines_cache_though_saves_are_stuck` failed before. By hand, an update in a pause with a stuck load succeeded too.
Several ranks were not run: SGLang does not start with two on a CPU here.
