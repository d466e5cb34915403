# A drain destroyed what a namespace with a quota had on disk

**Found by.** A tester of storage, a model.

**How it showed.** A drain exited with 0 and lost 220 of 300 objects of a namespace within its quota. The repairs after a crash did the same, and so did reads alone, by bringing objects back to memory.

**Cause.** A quota counts memory and not disks. A copy or a promotion always lands in memory, so the namespace went over, and `Store::Trim` evicted its oldest replicas unsaved.

**Fix.** Such replicas [yield](../quotas-and-disks.md): they cease to count without being lost, on every node, before anything is evicted.

**Tests.** The stories `QuotaWithDisks`. Those of a drain, of repairs and of reads each failed on 8 seeds of 8 before. `OnceThePutsHaveEndedNothingIsEvictedWhateverHappens` failed on 5, and now passes on 169 of 169.
The tester's three scripts now lose nothing.

**The price.** In a namespace at its quota, an object that returns to memory soon leaves it again. A copy that no drive has room for stays in memory uncounted.
