# After `init --replace`, puts were refused until every old record had been deleted

**How it showed.** A tester of `7113815` replaced a pool of 200,000 objects. Puts were *busy* until 22 s (SQLite) and 27 s (etcd), where 13 s is promised.

**The cause.** An owner queued a deletion for each of the earlier pool's records at once, and they filled their namespace's share of the log's queue.

**The fix.** They are queued about a thousand at a time, over all shards, and a key that has been put again meanwhile is left alone.

**The test.** `RecordsOfAnEarlierPoolKeepNoPutOutWhileTheyAreSwept` failed on all eight seeds before. In the tester's case, on SQLite, no put failed afterwards.

**The cost.** The sweep takes longer while there are puts. Not measured.
