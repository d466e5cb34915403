# A history that the view log had forgotten passed for its own

**Found by.** The simulator, in an earlier round. It was a known issue.

**How it showed.** A node slept while the ledger went back in place, and through over 1,024 terms of the view log. It then served an object that had been removed.

**Cause.** `ViewLog::Has` accepts any entry whose term it has forgotten.

**Fix.** Each mark says how much the log has forgotten. A node whose own mark is that old gives it up, and stays out whole if it has replicas, until an operator has them kept or dropped.
The node judges, since one that starts from its disks learns its mark only with the first heartbeat that could give it a lease.

**Dropped.** Having `Has` say no would halt the whole pool for one old disk.

The shards' logs still accept what they have forgotten. By reasoning, a fork there does harm only with a lost takeover, which the view log shows.

**Test.** `AHistoryThatTheLogHasForgottenProvesNothing`. It replaces the known issue's story, and the case of 1,040 takeovers in the story that wanted nothing kept out.

**Cost.** In a sound pool too, a node that has slept through 1,024 terms needs an order. A term begins when the keeper changes, or one of its writes fails.
