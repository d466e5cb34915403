# After a drain, one put makes a quota evict the whole namespace

**This bug is open.**

**Who found it.** A tester of the fixes, a model.

**How it showed.** A namespace within its quota had 300 objects, 176 of them only on a disk. Its node was drained into one with free memory and a full drive, or none. The next 126 puts cost nothing, and the 127th evicted all 300. When the quota was lowered to 8 objects instead, all 300 stayed in memory.
`217af9ec` lost 187 [in the drain itself](copies-counted-against-a-quota.md), so that loss was only put off. The memory beyond the quota is new.

**The cause.** `Store::Yield` waives a copy that finds no room on a drive. It then counts for nothing, but keeps its old age in the order of eviction. `Store::Trim` evicts it for no gain, so the owner orders more until every waived replica has gone.

**The fix to try.** A put that needs the quota's room takes no more waived replicas than its own size, or none that is in its replica set. A lower quota must evict them.

**The test.** `test_one_put_after_a_drain_evicts_no_more_than_its_size` is expected to fail.
