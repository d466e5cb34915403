# Restoring a backup of the ledger made running nodes drop everything

**Found by** a tester of the operator's tools, a model, on SQLite and on etcd. After the backup each node crashed once, and was later restarted with its memory. At the restore, 100 of 100 objects were lost, though no node had missed a change.

**Cause.** A node with kept memory is reset if the log names another run in its seat, which was assumed to be a later one. A backup names an earlier one. It is the same check as in [kept-memory-of-a-stale-run.md](kept-memory-of-a-stale-run.md), whose fix did not reach it.

**Fix.** If the log has been repaired since the node's last lease, the node counts as one of those that nobody can name, for which every change since the repair has left a tombstone.
Comparing the stamp of the other run's entry with the node's last lease was weighed. But the backup's view becomes an absence with a stamp of the new epoch, so a node that was away at the restore would still be reset.

**Test.** The story `NorIsTheRunThatABackupNamesTakenForALaterOne`, with the node present and away. The tester's script shows no harm.

**Cost.** Memory that has outlived another run in its seat is believed if the log was repaired after that run's removes, as it already was after a wipe. That takes a node of a third user on its port, and then a fault of the ledger. For a backup that names that run, it is [now fixed](restore-believes-stale-kept-memory.md).
