# `init --replace` returns while old objects are still read

**Found by.** A tester, a model, as a lead. A developer, also a model, ran it on real processes.

**How it showed.** A client with a cached placement read an old object for about 10 s after the command had exited with 0. New clients got *unavailable*, and *miss* after 14 s.

**Cause.** The command only writes to the ledger. Nodes serve on under the old pool's leases.

**Fix.** It waits 13 s: 2 s for which a server may go on granting leases, and 11 s for those to end. It also refuses a ledger with no pool, and keeps the number of shards, which ends the first two leads below.

That left servers that are cut off from the ledger, and renew leases by polls: see [replace-beside-a-cut-off-server.md](replace-beside-a-cut-off-server.md).

**Test.** `test_no_old_object_is_read_once_init_has_replaced_the_pool`, which was expected to fail.

## Three leads that break no document

The last is in [serving-without-puts.md](serving-without-puts.md).

| Lead | What the documents say |
| --- | --- |
| A pool of 4 shards has 256 after `init --replace` | It founds a new pool, and `--shards` is fixed at a founding |
| With a mistyped SQLite path it founds a pool there, and exits with 0 | The manual prescribes it for an empty ledger too. It prints the path that it used |
| With no node up, `status --json` has `"serving": true`, while the text says "not fully serving" | `types.h` defines that field by the shards and the meta servers. The manual's check of a new pool uses the text |
