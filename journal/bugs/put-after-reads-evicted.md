# After reads, one put evicted beside an idle drive

**Found by.** A tester who checked clients' records, a model.

**How it showed.** Once each object in memory had been read, a single put lost unsaved objects, though the drive was nearly empty.

**Cause.** A read takes a replica that was saved ahead back into the policy. The next put then found only replicas that it had itself just made outgoing, and evicted those before they were saved.

**Fix.** Before a put evicts what is unsaved, an idle replica that a drive also has leaves memory. Saving ahead after reads was not built, since reads alone would then wear the drives.

**Test.** `APutAfterEverythingWasReadTakesWhatADriveHasAlready` failed before.
