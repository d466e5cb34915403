# After a crash loop, each put cost 5 to 20 times as much

**Found by** a tester, a model, on real processes. 60 of 100 nodes restarted every second for a minute. Twelve minutes later the pool still took 586 puts a second, against 3,862 before.

**Cause.** The roster has a slot for each run, and its table never shrinks. A put drew among all slots, missed 16 times, and then walked them all, six times over. Each shard's survey and ticks walked them too.

**Fix.** The roster keeps two dense sets (`meta/node_set.h`). `up()` serves placement, relays, repairs and witnesses. `nodes()` now has only the runs that are enrolled, so every other pass skips free slots with no change of its own.
Only arrays that go by id still have the table's size.

**Test.** In `NoPassVisitsARunThatHasDeparted`, passes visited 44 slots for 4 nodes before. `NewRuns` now measures the table by `id_limit()`, which is the same number as before.

**Cost.** A node's coming or going moves a few kilobytes. Runs that are absent, up to 512 succeeded ones for ten minutes, are still visited by each shard's survey, at one bit each if the index knows them.

**On real processes,** by the tester's script, once, on a busy machine: two minutes after the last crash a put took 126 us of the servers' time, against 113 us before the loop.
