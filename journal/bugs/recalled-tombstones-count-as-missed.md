# A second wipe counts recalled changes as missed

**Who found it.** A tester of the fixes, a model, on `19ff3e2d`.

**How it showed.** After 62 removes and a takeover, a node stopped with its memory. One remove, a wipe, one remove and a wipe followed. The node then dropped its shard, with 149 objects, though every witness had run throughout.
`c08c5657` loses as many without the takeover, and none with it, so [keeping the last batch through a takeover](repaired-log-bars-sound-replicas.md) has widened this.

**The cause.** `Tombstones::LogAgain` gave all recalled tombstones the date of the latest. The 62 then count as changes that the node has missed.

**The fix.** It was left at first, since no tester remained to try one, and a wrong date revives objects. Now a witness's mark gives its last batch's own length and date, as the tester proposed, and a repair logs those tombstones with that date.
It costs about 16 bytes in such a mark. An older mark has neither, and is treated as before.

The up to 31 tombstones after that batch still share the date of the latest. So after a repair, a node that had missed one of them counts as having missed all. And by reading, a takeover between the wipes dates the earlier batch by when it was logged again.

**The test.** `ASecondWipeDoesNotCountTheRecalledBatchAsMissed` asserted the loss before. `ButWhatCameAfterThatBatchStillCounts` guards the other side: with the batch's date on all of them, a removed object is read. Both mistakes are planted.
