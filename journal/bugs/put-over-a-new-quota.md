# An object larger than a new quota is taken, and the namespace is emptied

**Who found it.** A tester of the fixes, a model.

**How it showed.** With several meta servers, a put of 2 MiB right after `set_quota` for 1 MiB was *true* in 7 tries of 92. The quota then evicted all 20 other objects, which were within it. After a second's wait it never was. `217af9ec` has it too.

**The cause.** The key's owner judges by its own map, which is up to 250 ms old. [The fix for a lifted quota](put-refused-for-a-lifted-quota.md) looks again only before a refusal. `Store::Trim` then evicts the older objects for one that can never fit.

**The fix.** The namespace's own server tells the nodes of a new quota at once. For 3 s they refuse to prepare an object that exceeds it, so the put starts again until its owner has read the map.
If one gets in all the same, or was there when the quota was lowered, it is evicted before any other. For that a node keeps its replicas of over 4 KiB in order of size, at about 40 bytes each.

**An option that was dropped.** Acknowledging a quota only when every server has read it would be certain, but adds up to 1.75 s to each change.

**The tests.** `AnObjectOverAQuotaThatHasJustBeenSetIsNotStored`, and the story `NothingIsEvictedForAnObjectThatCanNeverFitItsQuota`.
On real processes the news can lose its race with the put, so `test_an_object_over_a_quota_that_has_just_been_set_costs_no_other` asserts only that nothing else is lost.
