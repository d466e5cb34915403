# A restored log was trusted by the server that saw the restore

**Who found it.** A model, by reading.

**How it showed.** A holder was paused, and a key removed. The other nodes restarted, and a backup was restored under the running meta server. The holder resumed, and served the key.

**The cause.** The server logged the restore, and forgot it. Only a mark could show a log to be behind.

**The fix.** The map counts the restores that a running server has seen, or that another etcd cluster id shows (`meta/ownership/restore_watch.h`). A log from before one is trusted only if all its members report, and is otherwise repaired.
Repairing every log was weighed, but would cost a documented move of the ledger 11 s for nothing. So was using a SQLite file's inode, which changes whenever a pool's folder is copied or some volumes are mounted: a sound ledger would then hold every disk.

**The test.** `ARestoreThatIsNoticedUndoesNoRemoveWhoseWitnessesHaveRestarted`.
