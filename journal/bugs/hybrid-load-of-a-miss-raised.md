# `HybridCache.load` of a miss raised `KeyError`

**How it showed.** A review of `d553a18` matched a prompt that the pool lacked, and loaded the result, as the documents show.

**Cause.** A miss has no matches, and the load looked one up for each group.

**Fix.** With nothing to load, it returns `start`.

**Test.** `test_a_load_of_a_miss_loads_nothing`.

**Cost.** None.
