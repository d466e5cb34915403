# A map that is damaged while no server runs stops the pool (open)

**Who found it.** A tester of the operator's tools, a model, on `1e617b82`.

**How it showed.** A backup made by `.dump` or `VACUUM INTO` was copied over a SQLite ledger whose `-wal` file stayed. In three runs the pool was down by the fourth try. The log advised `init --replace`, which destroys every object. In another run the servers rebuilt their tables every 10 s, and never served.

**The cause.** By reading, SQLite applies the old log's pages to the other file. A server that cannot parse the map, and remembers none, waits for ever.

**The fix.** None was built. The tester proposed to treat such a map as a wipe once nodes show their pool. But a later release's map looks the same, and an old server would then overwrite a live pool's. The log and the manual now name a way out that keeps the objects.

**The test.** `test_a_map_that_is_beyond_repair_costs_no_more_than_a_wipe` is expected to fail, and checks that way out. The endless rebuilding has no test.
