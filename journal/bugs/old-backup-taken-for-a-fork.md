# Restoring an older backup emptied a node that had missed one remove

**Who found it.** A tester, a model, on the real programs.

**How it showed.** The backup was from before nine rolling restarts. A node missed about two removes in each shard, and after the restore lost 244 to 261 of its 300 other objects. A wipe lost none.

**The cause.** A mark remembers 16 epochs. A log from before those counted as a fork, so the witnesses' tombstones were discarded.

**The fix.** Such a log is treated as an empty one is. Nodes that were last synced in its epochs are held anyway.

**The test.** `SoItDoesIfTheBackupIsOlderThanAllThatTheyRemember`.
