# One failed `stat` closes a SQLite ledger for good

**This bug is open.**

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** The ledger's folder could not be searched for 1 s. No put succeeded in the next 40 s, and `/healthz` said 200. Only a restart of the meta servers helped.

**The cause.** `IdentifyFiles` in `ledger/sqlite/sqlite.cc` ignores the result of `stat`, so any error reads as another file, and `FilesInPlace` closes the connection. The log confirms it.

**The fix to try.** Take only `ENOENT`, or another inode, as proof. For any other error, fail that one call. Fail `/healthz` once the ledger has been closed.

**The test.** `test_puts_resume_after_a_sqlite_ledger_could_not_be_looked_at` is expected to fail.
