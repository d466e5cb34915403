# Reads alone took labelled objects off a full drive

**Found by.** A tester of the operator's tools, a model.

**How it showed.** Objects returned to memory from a full, idle drive. After a crash the 2 oldest of 123 were misses.

**Cause.** [An earlier fix](../quotas-and-disks.md#yielding) had a replica that yields drop its copy, if it was too late to carry that on. No write was coming, and nothing saved it again.

**Fix.** Only a save for a put drops such a copy. A replica that would yield keeps it, and stays in memory.

**Test.** `ReadsTakeNothingOffAFullDrive` failed before.
