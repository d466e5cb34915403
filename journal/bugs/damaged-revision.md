# One flipped bit in a SQLite ledger's revision emptied the pool

**How it showed.** A tester, and the audit, turned a 1 to 0 in the `revision` row. The meta servers took that for a restore from a backup, and 60 of 60 objects were dropped.

**The cause.** [The values had checksums](damaged-ledger-value.md), and the counter had none.

**The fix.** The file holds three copies of the counter. The middle value counts, and each change writes all three again.

**The test.** `SqliteLedger.AFlippedBitDoesNotMoveTheRevision` failed before. The tester's script now shows no harm.

**The cost.** Each commit writes one more page. Not measured. The file has a new table, which is added when it is opened.
