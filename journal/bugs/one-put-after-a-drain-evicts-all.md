# After a drain, one put makes a quota evict the whole namespace

**Who found it.** A tester of the fixes, a model.

**How it showed.** A namespace within its quota had 300 objects, 176 of them only on a disk. Its node was drained into one with free memory and a full drive, or none. The next 126 puts cost nothing, and the 127th evicted all 300. When the quota was lowered to 8 objects instead, all 300 stayed in memory.
`217af9ec` lost 187 [in the drain itself](copies-counted-against-a-quota.md), so that loss was only put off. The memory beyond the quota is new.

**The cause.** `Store::Yield` waives a copy that finds no room on a drive. It then counts for nothing, but keeps its old age in the order of eviction. `Store::Trim` evicts it for no gain, so the owner orders more until every waived replica has gone.

**The fix.** A waived copy stands for a replica on a disk, so no put evicts it for the quota: the policy's search passes over it as over another namespace's.
When a quota is set or lowered, its server says so for 0.5 s, and nodes count all their copies in full again. [The design](../quotas-and-disks.md#one-rule) has the options.

**The tests.** `APutAfterADrainEvictsNoMoreThanItAddsButALowerQuotaDoes`, and `test_one_put_after_a_drain_evicts_no_more_than_its_size` on real processes.
