# An object larger than a new quota is taken, and the namespace is emptied

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** With several meta servers, a put of 2 MiB right after `set_quota` for 1 MiB was *true* in 7 tries of 92. The quota then evicted all 20 other objects, which were within it. After a second's wait it never was. `217af9ec` has it too.

**The cause.** The key's owner judges by its own map, which is up to 250 ms old. [The fix for a lifted quota](put-refused-for-a-lifted-quota.md) looks again only before a refusal. `Store::Trim` then evicts the older objects for one that can never fit.

**The fix to try.** Have `Trim` first take a replica whose object alone exceeds the quota. That also covers a quota that is lowered.

**The test.** `test_an_object_over_a_quota_that_has_just_been_set_is_refused` is expected to fail.
