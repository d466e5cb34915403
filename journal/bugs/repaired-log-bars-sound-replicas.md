# A wipe, a restore or one lost write of the ledger costs sound replicas

**Who found it.** A tester of the known issues and one who checked a record of clients' calls, both models. The documents had admitted both cases as limits.

**How it showed.** A node was stopped, and the ledger wiped under its running meta server. Its disk's objects were not served again, though it had missed no change. And if the ledger loses one change that an absent node missed, that node drops the whole shard.

**The cause.** A mark said how far a log had come, but not what was in it. So a repair (`meta/log/log_state.cc`) could only bar every label, and every absent node, from before it.

**The fix.** Step 4 of [doubt.md](../doubt.md), in `meta/log/recall`. A model built it.

- Every mark has the log's base, its checkpoint, and the place of its last tombstone. Four nodes' marks also have the tombstones in the head and in the last batch.
- A repair logs those again. It raises the base and the checkpoint only over tombstones that neither the log nor the mark has.
- A disk from before a gap is now held, as memory is. The hold remembers its label, since a tombstone that is only for a disk raises no floor.
- A server that sees the ledger change while it is confirmed adds its own mark, and awaits no witness. Nothing else could vouch for a pool's only node.

| The model | The product | Why |
| --- | --- | --- |
| Every node has the latest 100 tombstones | Four have up to 63, sent whole with each mark | With 600 nodes, 10,000 tombstones a second would be 240 MB/s even if each were sent once. A whole list needs no catching up |
| A stamp for the nodes that were forgotten | The lower of the floor and `unnamed_from` | The log has both already, even if an older release wrote it |
| A fork's tombstones are logged again | Only those of a history that continues the log | The product cannot order two histories' stamps, and a wrong date would let a tombstone end a later put |
| Only nodes are witnesses | A running owner is one too | See above |

These departures were tried in the simulator, and not in the model.

**The tests.** The stories in `witnesses.cc`. `OneLostWriteCostsAnAbsentNodeOnlyThatKey` and `ARunningServerVouchesForTheDiskOfItsOnlyNode` replace two that asserted the loss. The tester's script now shows no harm.

A later tester restored the old ledger under nodes that held their objects, which destroyed 299 of 300. That script now shows no harm either.

**A wrong guess.** The stories first checked only that the node had the other key at the end. They then passed with no tombstones in the marks, since a repair had brought that key back.

**The seeds.** The simulator's own restores are followed by `init --replace`, so they say little here. I ran a private copy with longer faults, in which nearly every run has wipes and unannounced restores.

| Code | Seeds | Failures |
| --- | --- | --- |
| This fix alone | 3,000 ordinary | One dead version, after a restore with its only witness cut off. By the trace, that is what `NoticeRestore` is for, which the product then lacked |
| | 1,000 with bad disks | Five drops of a last replica |
| | 2,500 that list and clear | A put that gave up, a missing repair and a stray replica. None was looked into |
| With the rest of step 2 | 3,500 ordinary | No dead version. A pool that stayed down after a restore to a backup of a new, unsettled pool; a hold that outlasted its witnesses' return; a stray replica; a needless repair. Their causes are not known |
| | 1,200 with bad disks | No dead version. Eight drops of a last replica |

I read five of those drops. Each was of something that a node held after it had started from its disk, at a further wipe or restore. Before this fix such a disk was refused at once. I did not confirm which of the cases below each was.

**Tests that changed.**

| Test | Change |
| --- | --- |
| `NoneUndoesARemoveThatTheLedgerHasLost` | It was `NoneIsBelievedByALogThatHasLostItsTombstones`. The disk is now held first, so it checks for a miss then, and for the drop after `forget witnesses` |
| `AShardThatANodeHadToDropIsRebuilt` | It now takes 64 more tombstones to make the node drop the shard |
| `PutsEvictIdleObjectsBeforeThoseInMidRead` | In one new run a read had not reached the node after 700 ms. It now also waits for each read's first bytes |
| `AnOwnerWhoseRenewalsStillLandDoesNotSayThatTheLedgerIsLost` | Whether a renewal still landed depended on the cut's phase and on a random delay. Each cut now begins just after a renewal |
| `check/missed_changes` | It no longer excuses a drop if the shard never filled a batch, and all other nodes stayed in touch |

**The cost.** A mark is up to about 90 bytes longer, and a witness's up to 3 KB. The effect on the put rate was not measured.

## Still open

A node or a disk still drops the shard in these cases. `AShardThatANodeHadToDropIsRebuilt` shows the first.

- It has missed a lost tombstone that no mark has. Witnesses have the latest 32 to 63, but only those in the head, 0 to 31, with over 1,024 shards. Labels have them [as far as there is room](held-shard-dropped-for-a-later-label.md).
- The tombstones are of a history that has gone on apart from the log.
- It fell silent before a lost `forget` of another node, and has missed a change.

A server's own mark at first brought views without their members. If the standby had died and the nodes all restarted, nothing could close them, and changes waited for the dead. The mark now has the members' addresses. `QuotasWaitForAServerThatDiedWithTheLedgerOnlyIfTheNodesDidToo` showed it.
