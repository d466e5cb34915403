# Moving a ledger, with one meta server left on the old one, takes the pool down

**How it showed.** A tester copied a SQLite ledger, and started one server on the old file first. The server on the new file began a new pool there. Once both named the new file, the nodes refused it. Nothing was lost.

**The cause.** The pool went on in the old file, so the new one really is an old backup, and its server can't tell that from a restore.

**Still open.** No fix was built. Ignoring the nodes' revision when it comes from a ledger at another address would let a server serve from an old copy, and so give wrong answers.
Going back to the old file recovers everything. The server's log used to advise restarting the nodes, which would lose it all, and now says to go back.

**Why the new file alone cannot mend it.** It lacks the later records, so they would have to come from the nodes. But suppose that one more meta server was started on the old file, with a new node, and out of the others' reach. It takes
the shards over, waits 11 s, and acknowledges a remove. The servers on the new file and the old nodes see exactly what they see without it. Only the old file could stop that server, or tell of it, and they no longer read that.
So serving the nodes' objects can bring a removed one back. Serving an empty pool is safe, but would destroy, unasked, what one more copy of the file recovers. An operator who wants that restarts the nodes.

A new pool can now [make its records from the nodes](old-disk-votes.md#with-a-meta-server-failing-too), so we looked again. That rests on both pools having one ledger: founding the second takes away the first one's right to write, so a node that was in step
then has missed no remove. Nothing that is done in the new file stops a server on the old one, so there it proves nothing, however soon the nodes hear of it.

**The tests.** `test_a_pool_serves_again_once_every_meta_server_names_the_moved_ledger` is expected to fail. `test_copying_the_old_ledger_again_mends_a_move_that_went_wrong` holds
the [way out](../../docs/operations.md#moving-a-sqlite-ledger).
