# After a restore, stale kept memory was believed, and removed objects returned

**Who found it.** A tester of the fixes, a model.

**How it showed.** A node stopped, and its custodian kept its memory. Another user's node ran at that address, and 60 objects were removed. A backup was taken and restored, and the first node started within the custodian's 10 minutes. All that it had kept was read again, though the backup had every remove.
`217af9ec` drops those shards: this came with [the fix for an earlier run](backup-named-the-run-before.md).

**The cause.** `Views::IsOnRoster` took any other run that a repaired log names in the node's seat for an earlier one, as `217af9ec` had taken it for a later one. Nothing said which it was.

**The fix.** The log has the time at which each run began, which is a meta server's date less the uptime in the run's heartbeat. The other run is passed over only if it is known to have begun earlier.

| Other option | Why not |
| --- | --- |
| Compare the node's last sync with the backup's floor | Tried, and undone. A remove that leaves no tombstone does not raise the floor |
| Take the times from the kernel's clock, which the runs in a seat should share | Tried. The simulator gives each run another origin, as time namespaces do, and half of the stories' seeds failed |
| Ask whether the backup contains the node's mark | A repair takes the lost marks in, so the next repair would answer wrongly |
| Have a custodian free a deposit whenever any user asks for it | Any user of the host could then empty a node |

**The test.** `MemoryOfTheRunBeforeIsNotBelievedAfterARestore`, which asserted the opposite before.

**The cost.** About 10 bytes for each node in a list. A backup that `217af9ec` wrote has no such times, so a node whose earlier run it names drops its kept memory, as it did in that release.

**What is left.** If the ledger loses all trace of the other user's run, by a wipe or an earlier backup, the memory is believed, as in `217af9ec`. And this order rests on the date: after a restore, two runs are taken the wrong way round if meta servers' dates differed by more than the time between their starts.
