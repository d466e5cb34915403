# After a plain wipe, every object was held until an operator acted

**Who found it.** A tester of the fixes, a model.

**How it showed.** The meta servers were stopped, and started 7 s later on an empty ledger. No node was touched, yet 300 of 300 objects were misses.

**The cause.** The log was first repaired before any node had been admitted, and again when their marks came. Each history then had entries that the other lacked, which was taken for a fork. So was any witness that came late with the last entry.

**The fix.** It is no fork if the log has left a tombstone for every change since the two parted, and either has none, or all its own epochs are above the other's (`EpochThatOverrules`). Those tombstones then end whatever the late nodes have of the same keys. A wrong date can only make the test fail, which holds.
Only waiting longer for nodes was weighed: any wait can be outlasted.

**The test.** `AWitnessThatComesAfterTheRepairMakesNoFork`.
