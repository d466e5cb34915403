# `forget absent` destroyed held replicas

**Who found it.** A tester of the fixes, a model.

**How it showed.** `rangewell forget witnesses absent` lost the objects that it was to release. So did a restart from a label that still had a hold which had ended.

**The cause.** A node connects anew to be released. In that moment the owner saw no hold, and stopped logging changes for unnamed nodes. A hold that met such a log was dropped.

**The fix.** `forget absent` goes by every node that was heard of late, attached or not. And such a hold is no longer dropped: it waits for `forget witnesses`.

**Still open.** A label from during a hold begins it again, for the whole node. If `forget absent` has run since, it takes `forget witnesses` a second time. `ALabelFromDuringAHoldStillBeginsItAgain` shows that. The objects are misses meanwhile.
The owner gets the same report in two runs. In one, the hold was released, and the node crashed before its next label. In the other, it crashed before the release, and a held key was then removed with no tombstone for memory.
A record of the operator's order in the log, checked against the checkpoint, may tell them apart. That was not built.

**The test.** `ForgettingTheAbsentAsTheyAreReleasedDropsNone`.
