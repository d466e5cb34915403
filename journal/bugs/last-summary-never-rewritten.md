# One failed write lost a segment's objects at the next restart

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** Three writes failed, once each. Many labels followed, and `disk_unlabelled_replicas` was 0. A restart 19 s later lost 126 objects in one run and 189 in another.

**The cause.** The summary that ends a full segment was written once, and nothing looked at the result. Later labels named objects that no summary listed.

**The fix.** One that fails is kept, and written again before each label. It is given up after three failures that each followed a sound label, as a bad block.
The metric still does not count such a segment's objects.

**The test.** `AFullSegmentsSummaryThatFailsOnceIsWrittenAgain`, which failed without the fix.

## What the fix broke

A tester of the fixes, a model, put a bad block under a summary. Each repeat renewed the drive's rest, so 262 objects were evicted unsaved, against 130 before.

A repeat that fails no longer rests the drive. The same test asserts that, and failed without it.
