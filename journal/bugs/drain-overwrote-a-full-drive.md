# A drain overwrote a full drive beside an empty one

**Found by.** A tester of storage, a model.

**How it showed.** A full node was given a second drive, and another was drained into it. Last copies on the first drive were lost.

**Cause.** The room was the sum over all drives, but saves were shared evenly. Puts did the same.

**Fix.** A save for a copy [goes only to a drive that has room](../room-for-copies.md). One for a put prefers such a drive.

**Tests.** `RoomTest.CopiesFillDrivesOfAnySizesAndOverwriteNothing` had 936 evictions, and `NorDoPutsWhileADriveHasRoom` 326. The script now shows no harm.

**The price.** A new drive takes all saves until it is full, has spent its budget, or lets a backlog grow.
