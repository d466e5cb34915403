# One unreadable block in a move cost hundreds of objects

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** Reads of one block failed, and no write did. The node logged that it could not write, and evicted 728 objects unsaved in the next 10 s. Ten of 59 sound neighbours that had been read were overwritten too.

**The cause.** The error of a move's read was taken for that of its write. That rested the drive, and failed every object in the same megabyte.

**The fix.** Each read of a move is submitted by itself, and tried three times. If it still fails, only its own object is not carried on. It stays readable in its old place until the log reaches that.
A move whose *write* fails is now due again after the drive's rest. On a drive with segments of 1 MiB, the failed writes can use up the room for that: 3 of 30 neighbours were still overwritten in a trial, against 11 before.

**The test.** `ABadBlockCostsOnlyItsObject`, `AReadThatFailsOnceCostsNothing` and `AMoveWhoseWriteFailsIsMadeAgain`. All failed without the fix.

## What the fix broke

A tester of the fixes, a model, had all reads of a full drive fail for 2 s, and **lost 996 of 1,112 objects, against 31 before the fix.** Each failed move wrote zeros, which brought the next move due, and nothing rested the drive any more. I had thought of that case, and wrongly guessed that only puts would advance the log.

Two unreadable moves within 10 s now rest the drive. Neither is tried again, or two bad blocks would rest it over and over. `MovesWhoseReadsAllFailDoNotOverwriteTheDrive` failed before that.

## What that broke

A third tester, a model, lost 205 to 224 of 380 new objects to two bad sectors, as many as before any fix. The count could not tell two bad blocks from a drive that fails.

**The fix.** From the second unreadable move within 10 s, the log reads as many bytes half a drive away. The drive rests only if that fails too.

| The testers' scripts | Before | After |
| --- | --- | --- |
| Two bad sectors: misses of 380 new objects | 216 | 0 |
| Six, under neighbours in the order of moves | Not run | 0 |
| All reads fail for 2 s: misses of 1,112 | 31, before any fix | 31 |
| Half of them do | 25 | 20 |

**Options that were dropped, unbuilt.** A sound move could reset the count, but a bad stretch under two neighbours would still rest the drive. The probe could read a label, as `Rereads` does, but a drive that reads only those, or only single blocks, would then be overwritten.

**The cost.** One more read, of at most 1 MiB, for each such move. Objects in a stretch that fails only for a moment, while the far side reads, are not carried on. A bad block at the probe's place still rests the drive.

**The tests.** `SoDoSeveralApartOrInARow` failed without the fix. `NorDoThoseOfADriveThatFailsMostReadsOrReadsOnlyItsLabels` guards the other side, and passed before it too.

## What that broke in turn

A tester of this fix, a model, had 100 MiB of a full drive of 256 MiB fail their reads for 2 s. That lost 409 and 416 of 1,112 objects, against 31 before the fix, and 41 with no fault. Each probe succeeded, so the log ran through the whole stretch.

Every sixteenth unreadable move in a row now rests the drive too. `NorDoThoseOfALongStretchThoughTheFarSideCanBeRead` failed before that. A lasting bad stretch of that many objects rests the drive once for each sixteen.
