# An object was evicted while it was being read

**How it showed.** A review of `d553a18` saw one go in the middle of a steady read, before 47 that nobody had read, and another that was read twice a
second.

**The cause.** Only a read's first request counted as a use. And at two reads a second, the fading count spent half its time below its threshold.

**The fix.** Every request is a use, and an object is being read while each follows the last within a second. The count still serves for reads at
other copies, with a threshold that two a second never fall below.

**The test.** `ALongReadKeepsItsObjectBetweenItsRequests` and `TwoReadsASecondAreEnoughAtEveryMoment`, which failed before.

**The cost.** An object that was read twice just now outlives newer ones for a second.
