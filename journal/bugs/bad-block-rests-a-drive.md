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

## Still open

Two bad starts in a row, or both places of one label. A label that needs over half of its room has only one.
