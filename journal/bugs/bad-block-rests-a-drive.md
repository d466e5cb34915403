# One bad block stopped all writes to a drive

**Who found it.** A tester, a model, by reading. A fake drive then showed it.

**The cause.** After a failure, `DiskLog::BeginSegment` tried the same segment again. If its first block could never be written, the drive rested for 10 s at a time, for ever.
A segment's summary and the labels have fixed places too. A summary that failed also failed its label, and was tried again with the next.

**The fix.** A block counts as bad after three failures on a drive that takes labels.

- A segment whose start is bad is skipped. It keeps its old start and summary, which a scan ignores once the next segment has begun. Two in a row are never skipped, or a drive that takes only labels would give up all its objects.
- A segment whose summary is bad is ended. Its objects are served, but do not outlive a restart. The summary gets one more try after the label, since the drive may have recovered just then.

**The tests.** `ASegmentWhoseStartCannotBeWrittenIsSkipped` and `OneWhoseSummaryCannotBeWrittenIsEnded` failed before. `ADriveThatTakesOnlyLabelsDoesNotGiveUpOneSegmentAfterAnother` guards the limit.

## Labels

A bad block under one of the two labels still stopped all saves. Both cures that need no new place risk objects. Writing over the other label leaves none if that write is torn.
Saving without labels overwrites objects that would outlive a crash with ones that would not.

**The fix.** Each label has at least 512 KiB, and lies at the end of that. After three failures it ends in the middle instead, and after three more it goes back. A scan reads all four places.
`217af9ec` reads only the ends, so it finds the label before the last at worst, as after a torn write. A label in the middle counts only if it is of the same log as those at the ends.

**The tests.** `ALabelThatCannotBeWrittenGoesElsewhere` and `AndIsFoundThereWhicheverLabelIsTheLast`.

## What that left

Two bad starts in a row, or both places of one label. A label that needs over half of its room has only one.

## Closing the kind

A tester, a model, spoiled the starts of two segments in a row. The drive then saved nothing more, and `/readyz` said `ok`. Even one bad start cost three rests of 10 s.

**The cause.** To try a segment was to give it up, so the log dared not try many. And each failed write rested the drive.

**The fix.** The counts of failures for starts and labels are gone.

- After a failed start, the log reads another segment's first block and writes the same bytes back, which gives up nothing. It tries the distances 0, 1, 2, 4 and so on, and begins the first that works. Only if none does, it rests, and later tries the same place again.
- A failed write under objects fails only their saves, which are made again. Eight in a row rest the drive. The count ends only with an object that is written whole: at first any sound write ended it, and then objects that each met a bad block would have overwritten the drive in vain.
- A label tries at once each of the up to three places that leave the last label whole.
- `disk_bad_segments` and `disk_unwritable_drives` count what fails, `/readyz` lists them, and `RangewellDiskFailing` fires.

| Option | Why not |
| --- | --- |
| Write the start first, and give the segment up if that succeeds (not built) | A crash in between loses objects that the node still counted on |
| Try each next segment in turn (not built) | 30,000 failed writes for each try of a read-only drive, and a head that is anywhere when it recovers |
| 503 at `/readyz` (not built) | The node serves, and one bad SSD would stop a rolling upgrade |

The tester's script now loses none of its objects, early or late. The tests are `UnwritableBlocks` and `test_a_node_says_that_it_cannot_write_to_its_disks_and_stays_ready`.

**What is left.** A bad block under a summary still costs its segment at the next restart. Moves keep three segments clear, so after three bad ones in a row the next may still have wanted objects. A drive with three of its four places for labels bad takes no more objects, and says so.
