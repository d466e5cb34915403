# A passing error closed a SQLite ledger for good, or cost it rows

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** The ledger's folder could not be searched for 1 s. No put succeeded in the next 40 s, and `/healthz` said 200. Only a restart of the meta servers helped.

**The cause.** The result of `stat` was ignored, so any error read as another file, and the connection was closed.

**The fix.** A connection closes only on proof: the path leads to another file, or its own file has no links left. Any other failure fails that one call. A closed ledger fails `/healthz`.
The first plan took `ENOENT` as proof, but a folder that is renamed or mounted over for a moment gives that too. The links are counted through `O_PATH` descriptors, since closing any other kind would release SQLite's locks.

**The same mistake in reads.** The tester also suspected that SQLite reports `EIO` as damage. It does: five failed reads of a sound file had the tables made again without some rows.
A first test, whose reads failed throughout, showed no harm, since the copy failed too. Rows are now given up only if no read has failed. A table that matches the digest is still used,
so a bad sector in one table is mended as before. Bad sectors in both now stop the ledger.

**The tests.** `test_puts_resume_after_a_sqlite_ledger_could_not_be_looked_at`, `test_a_server_whose_ledger_was_deleted_asks_for_a_restart`, `ItAnswersAgainWhenItsFileIsBack` and `ReadErrorsThatPassCostNoRow` all failed before.

**The cost.** Six descriptors, and six `fstat` calls for each call of the ledger.
