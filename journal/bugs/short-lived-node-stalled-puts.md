# A node that died just after each start stopped all puts

**Found by** a tester, a model, on real processes. One node of 100 died within 40 ms of each start, and puts of new keys timed out for 28 to 46 s of each minute.

**Cause.** A run becomes a member at its first heartbeat, but an owner learns that it is empty only from its report. One that died in between became absent, and "might hold any key". Every put and miss waited out its lease, and every put then logged a tombstone for it.

**Fix.** To an owner, a run that joined the roster under it and has never reported to it is a stranger (`Places::PlaceBy`). No owner can have given it anything since it joined, and what it had before is judged as any stranger's.

- The test is "never reported", and not "never listed": what an operator has kept relies on tombstones from its report on.
- A run that came in while the nameless were on the roster is exempt, since it may be one of them.
- The tester proposed "I am empty" in the first heartbeat and in the view log. That would also cover the next owner, but changes a stored format.

The rule is in the model of the membership.

**Test.** `OneThatDiesBeforeItsFirstReportHoldsUpNoCall` failed on 4 seeds of 4 before.

**Cost.** None. If the shard changes hands within that run's lease, the heir still waits for it.

**On real processes,** by the tester's script, once, on a busy machine: puts timed out for 0 s of 60, through 269 crashes.
