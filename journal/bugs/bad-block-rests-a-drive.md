# One bad block stops all writes to a drive (open)

**Who found it.** A tester, a model, by reading. A second reading agrees, but nobody has reproduced it.

**The cause.** After a failure, `DiskLog::BeginSegment` tries the same segment again. If its first block can never be written, the drive rests for 10 s at a time, for ever.

**The fix to try.** Skip that segment once it has failed twice while labels could be written. It would keep its old start and summary, so first check what a scan makes of those, and that a drive which fails every write does not give up one segment's objects after another.

**The test.** No test yet.
