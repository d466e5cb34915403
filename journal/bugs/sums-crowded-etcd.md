# Records crowded etcd before any was evicted, and most puts were then refused

**How it showed.** A tester put 1,000 small objects a second into a pool whose etcd had a quota of 16 MiB. Nothing was evicted at 60%. From 42,000 objects on etcd stayed at 75%, and 92% of puts were *busy*, for good.

**The cause.** A record took about 300 bytes of etcd, where the budget allowed 195, and with one shard it took 200. So the rest comes from [the shards' sums](damaged-ledger-value.md). etcd keeps cells in the order of their writes, and nearly every record is
written with a sum that the next one supersedes. We infer that the gap stays after a compaction, but did not look in the file.

**The fix.** On etcd the budget allows 105 bytes a record for that gap. As before, nothing is evicted while under 60% of the quota is in use.

Writing fewer sums would keep the room, but a sum must change in the same transaction as its record, so that takes another layout of the ledger. We did not try it.

**The test.** `TheGapsThatSumsLeaveCountAsRecords` fails without the allowance. In one run of the tester's case, evictions began at 33,800 objects, and 2% of puts were refused.

**The cost.** Evictions may begin at 4.1 million objects in place of 5.8 million, with the default quota. That is worked out, and not measured. Where records lie closer than is allowed for, history that takes etcd over 60% can now evict down to that figure.
