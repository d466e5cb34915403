# A keeper vouched for a drive whose writes had hung

**Who found it.** A tester of the core, a model.

**How it showed.** Spares were shed 15 s into a stall of their keeper's drive, and 12 or 13 of those objects then missed. If one read had met the stall first, none did.

**The cause.** Only reads were watched for a stall. A label is written every 5 s, but nothing noticed that it never ended.

**The fix.** `DiskLog` counts the ticks for which writes or flushes have waited with none ending. After 2 s of that, or of hung reads, the keeper says no.
An idle drive's stall is thus noticed within 7 s. Until then it is like a keeper that dies just after it has answered.

**The test.** `AKeeperDoesNotVouchForADriveWhoseWritesHang` failed before.
