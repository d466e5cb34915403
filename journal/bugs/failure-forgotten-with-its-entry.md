# An object that a disk brings back stays at one replica

**Who found it.** The simulator, in a run by a model: seed 20401343 at `85491927`.

**How it showed.** Both holders dropped an object for a remove that never took effect. A drained node then brought it back from its disk, and no second replica was ever made.

**The cause.** A holder's inventory named its replica as failed, and the owner noted that only in the key's entry. With no replica left, it forgot the entry. The next one had the disk's replica set, and took that holder to have evicted.

**The fix.** `NodeReports::TakeFailure` also remembers the failure apart from the entry, as `TakeLoss` did already. With only that switched on, the seed passes.

**The test.** `NorIsOneForgottenUntilADiskBringsTheOtherReplicaBack`, which failed on both its seeds before.
