# A shard with more than its share of the keys evicted them from an almost empty ledger

**How it showed.** A tester put keys that end in their own CRC32C, which all fall in one shard, and lost 7,630 of 30,000 objects at 0.3% of the quota.
Ordinary unevenness showed too: a pool just under its budget lost 5 objects.

**The cause.** Each shard had a fixed share of the budget, whatever the others held.

**The fix.** A shard is held to its share only once its server's shards together are over theirs, and etcd is really 60% full.

**The test.** `AShardWithMoreThanItsShareEvictsNothingFromALedgerThatHasRoom` failed before.

**The cost.** None known. The hash is unchanged, so such keys still load one server, and on SQLite they get only that server's part of the budget.
