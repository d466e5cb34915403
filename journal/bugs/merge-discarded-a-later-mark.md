# A node discarded a drive's later mark

**Who found it.** A fixer, a model, by reading. It has shown only in a unit test.

**The cause.** `Merge` took both the epoch and the mark from whichever state had the later epoch. But a node accepts an epoch before it gets a mark, so that state may know less of the log.

**The fix.** Each is chosen by itself. A node that already has a mark of a later epoch still keeps that, since it reports only one. So a drive that comes late cannot expose a restore that nothing else showed.

**The test.** `KeepTheLatestEpochAndTheLatestMarkWhicheverHasEach`. It fails with the bug planted.
