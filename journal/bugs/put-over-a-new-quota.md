# An object larger than a new quota is taken, and the namespace is emptied

**Who found it.** A tester of the fixes, a model.

**How it showed.** With several meta servers, a put of 2 MiB right after `set_quota` for 1 MiB was *true* in 7 tries of 92. The quota then evicted all 20 other objects, which were within it. After a second's wait it never was. `217af9ec` has it too.

**The cause.** The key's owner judges by its own map, which is up to 250 ms old. [The fix for a lifted quota](put-refused-for-a-lifted-quota.md) looks again only before a refusal. `Store::Trim` then evicts the older objects for one that can never fit.

**The fix.** A lower quota is acknowledged only when every meta server has read it. The namespace's own server asks them to do so at once, and waits up to 2 s for one that is silent.
If such an object was on its way, or there, when the quota was lowered, it is evicted before any other. For that a node keeps its replicas of over 4 KiB in order of size, at about 40 bytes each.

**The first fix** had nodes refuse such an object for 3 s, but that news could lose its race with the put. It is removed. We had rejected the wait as costing up to 1.75 s, which is true only if nobody asks the servers to read.

**The tests.** The stories `EveryServerKnowsAQuotaByTheTimeThatItIsAcknowledged` and `NothingIsEvictedForAnObjectThatCanNeverFitItsQuota`. `test_an_object_over_a_quota_that_has_just_been_set_is_refused` was an expected failure.
