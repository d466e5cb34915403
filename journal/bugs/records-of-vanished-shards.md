# After `init --replace` with fewer shards, the old records blocked all puts

**How it showed.** A review of `d553a18` replaced a full pool of 256 shards by one of 16. etcd stayed over 75% full, and puts were refused for good.

**The cause.** An owner deletes an earlier pool's records as it loads its shard, and no owner loads a shard that the pool does not have.

**The fix.** The first shard's owner sweeps the numbers beyond the last (`meta/record_sweeper`).

**The test.** `RecordsOfShardsThatAnEarlierPoolHadAreSwept` failed on all eight seeds before.

**The cost.** One read at each takeover of the first shard.
