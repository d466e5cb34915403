# A wrong date at one start, and a restore, undo later changes

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** The ledger was backed up, and its meta server restarted with the date 8 hours ahead for 1 s. Later one node was paused, the rest were killed, and the backup was restored. Keys were removed and replaced, and the node returned: half of those changes were undone. A date one minute behind at the start on the restored ledger does the same.

**The cause.** By reading: an epoch is at least the Unix time at its server's start, and nothing else orders a restored ledger's epochs after those that it forgot. So the returning node's stamps pass for later than everything since the restore.

**The fix.** Marks carry the log's history, so a repair sees that neither history has the other's entries. It then orders nothing, and the returning node holds its replicas: [doubt.md](../doubt.md#in-the-product).

**The tests.** `AWrongDateUndoesNoRemoveThatIsMadeAfterARestore` and `NorIfEveryNodeOfTheLostHistoryReturns` failed on all 4 seeds without the fix.
