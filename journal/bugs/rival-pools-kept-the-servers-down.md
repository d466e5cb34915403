# Nodes of another pool kept the servers down, though a running process knew better

**Who found it.** The first case was a known issue. A model found the other two with the simulator's wipes and restores, in its seeds 50000318 and 50000459 at the time. Runs that ended with the pool down fell from 7 in about 2,700 to 1 in 3,200.

| How it showed | The cause | The fix | The story, which failed on all four seeds before |
| --- | --- | --- | --- |
| Empty nodes began a new pool. As many nodes of the old one returned, and nothing was served | To them the new pool looked like a backup from before their own `init` | A server says that it saw its pool begin in an empty ledger. A node that has heard so only stays out | `ALateHolderDoesNotStopTheNewPoolThoughItHasHalfOfTheNodes` |
| A backup from just after a wipe was restored, and the pool stayed down | It has a provisional pool. Nodes had taken that for a live stranger, since one of its servers was not heard to leave it | When its own pool is founded again, a node forgets the pools that are no strangers yet | `ABackupFromJustAfterAWipeIsAsGoodAsAnotherWipe` |
| A backup from before `init --replace` was restored, and the pool stayed down | Only a node that had been in both pools could say which was later, and all had restarted | A server that saw the replacement says so too | `AServerThatSawAPoolReplacedFoundsTheLaterOneAgainOverItsBackup` |

**Still open.** If every server has restarted before the late nodes come, two runs look alike. In one, the ledger has a pool that began after theirs, and should serve. In the other, it has the backup of a pool that theirs replaced, and must not. The servers serve nothing.
And the late nodes [stay out](../empty-ledgers.md#what-is-left) in any case.

## A pool that a node had heard before it joined its own

A model traced this in the seeds 50002949, 50004580, 50004966 and 50005154.

**The cause.** A node takes a pool for a live stranger if its own is confirmed 2.75 s after it first heard that one. The count ran on through a join. So a pool that had ended before the node's own began was a stranger at once, unless all its servers were heard to go over.
When its backup was restored, the nodes refused it for good. In 50004580 a node also restarted with kept memory, took the stranger for a new `--pool`, and **dropped its objects**.

**The fix.** On joining, a node forgets the pools that it never heard serve, and that are not of a later generation. One that is alive is a stranger again within 4 s. A later one is not forgotten, since that could make the node drop everything.

**The tests.** `SoIsOneOfAPoolThatNodesHeardBeforeTheyJoinedTheirs` and `ARestartingNodeKeepsItsObjectsThoughAPoolThatNeverServedIsRestored` failed on all four seeds before.

## What is left

| Seeds | The run | Why it stays down |
| --- | --- | --- |
| 50002229, 50003527 | A pool is wiped and founded again, and backed up. After a second wipe, nodes that have all restarted begin a new pool. The backup is restored | No operator ordered either pool, so it looks like a wrong ledger. To serve it gives the nodes' objects up, and to found theirs again destroys a ledger that may only have been mounted late. `ABackupOfAnEarlierPoolThatHadBeenWipedStillKeepsThePoolDown` |
| 50002992 | `init --replace`, a restore to before it, and a restore to after it | The nodes have seen their pool alive since they heard the other, just as with a second ledger. No story |
| 50007608 | A meta server is dead, all nodes have restarted, and the ledger is wiped and restored | Not traced. It has only one pool, and changes probably wait for the dead server |

A backup of an earlier pool that `init` made also stays down, but destroys nothing, if no running process saw the later one replace it.
