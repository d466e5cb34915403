# Nodes of another pool kept the servers down, though a running process knew better

**Who found it.** The first case was a known issue. A model found the other two with the simulator's wipes and restores, in its seeds 50000318 and 50000459 at the time. Runs that ended with the pool down fell from 7 in about 2,700 to 1 in 3,200.

| How it showed | The cause | The fix | The story, which failed on all four seeds before |
| --- | --- | --- | --- |
| Empty nodes began a new pool. As many nodes of the old one returned, and nothing was served | To them the new pool looked like a backup from before their own `init` | A server says that it saw its pool begin in an empty ledger. A node that has heard so only stays out | `ALateHolderDoesNotStopTheNewPoolThoughItHasHalfOfTheNodes` |
| A backup from just after a wipe was restored, and the pool stayed down | It has a provisional pool. Nodes had taken that for a live stranger, since one of its servers was not heard to leave it | When its own pool is founded again, a node forgets the pools that are no strangers yet | `ABackupFromJustAfterAWipeIsAsGoodAsAnotherWipe` |
| A backup from before `init --replace` was restored, and the pool stayed down | Only a node that had been in both pools could say which was later, and all had restarted | A server that saw the replacement says so too | `AServerThatSawAPoolReplacedFoundsTheLaterOneAgainOverItsBackup` |

**Still open.** If every server has restarted before the late nodes come, two runs look alike. In one, the ledger has a pool that began after theirs, and should serve. In the other, it has the backup of a pool that theirs replaced, and must not. The servers serve nothing.
The one run that is left restores backups of two provisional pools in turn, and the nodes refuse the last for good. They have probably seen it alive beside their own. That was not confirmed.
And the late nodes [stay out](../empty-ledgers.md#what-is-left) in any case.
