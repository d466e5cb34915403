# After a restore, stale kept memory was believed, and removed objects returned

**Who found it.** A tester of the fixes, a model.

**How it showed.** A node stopped, and its custodian kept its memory. Another user's node ran at that address, and 60 objects were removed. A backup was taken and restored, and the first node started within the custodian's 10 minutes. All that it had kept was read again, though the backup had every remove.
`217af9ec` drops those shards: this came with [the fix for an earlier run](backup-named-the-run-before.md).

**The cause.** `Views::IsOnRoster` took any other run that a repaired log names in the node's seat for an earlier one, as `217af9ec` had taken it for a later one. Nothing said which it was.

**The fix.** The log and the marks list the last 64 runs that another has followed in their seat (`meta/log/past.h`). If such an *ousted* run comes back, it holds what it has. So the order of two runs is known without a date, and through a wipe.

| Other option | Why not |
| --- | --- |
| Log when each run began, by a meta server's date | The first fix. A wrong date turned the order round, and a wipe lost it |
| Put the user's id in the seat | Every seat would change at the upgrade, and a clone would not be covered |
| Compare the node's last sync with the backup's floor | Tried, and undone. A remove that leaves no tombstone does not raise the floor |
| Take the times from the kernel's clock, which the runs in a seat should share | Tried. The simulator gives each run another origin, as time namespaces do, and half of the stories' seeds failed |
| Ask whether the backup contains the node's mark | A repair takes the lost marks in, so the next repair would answer wrongly |
| Have a custodian free a deposit whenever any user asks for it | Any user of the host could then empty a node |

**The test.** `MemoryOfTheRunBeforeIsNotBelievedAfterARestore`, which asserted the opposite before, and `NorAfterAWipe`.

**The cost.** Up to 256 bytes in each head and mark. An ousted run that returns makes each shard begin a new epoch, since a hold covers only earlier ones.

**What is left.** After a wipe or a restore, a run is believed if 64 others have been ousted since, or if an older release ousted it.
