# Moving a ledger, with one meta server left on the old one, takes the pool down

**How it showed.** A tester copied a SQLite ledger, and started one server on the old file first. The server on the new file began a new pool there. Once both named the new file, the nodes refused it. Nothing was lost.

**The cause.** The pool went on in the old file, so the new one really is an old backup, and its server can't tell that from a restore.

**Still open.** No fix was built. Ignoring the nodes' revision when it comes from a ledger at another address would let a server serve from an old copy, and so give wrong answers.
Going back to the old file recovers everything. The server's log used to advise restarting the nodes, which would lose it all, and now says to go back.

**The test.** `test_a_pool_serves_again_once_every_meta_server_names_the_moved_ledger` is expected to fail.
