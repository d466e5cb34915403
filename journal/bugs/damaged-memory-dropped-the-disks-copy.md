# Damage in memory also dropped the sound copy on a drive

**Who found it.** A fixer, a model, by reading.

**How it showed.** In a unit test, a bit was flipped in an object that was both in memory and on a drive. The node reported the replica as lost.

**The cause.** `Store::ReportDamage` ends a replica in every tier.

**The fix.** Only its memory goes if a drive has it (`FallBackOnDrive`). A copy that was saved after the damage has the original checksums, so it is dropped when it is read.

**The test.** `DamageInMemoryLeavesTheCopyOnADrive`. It fails with the bug planted.
