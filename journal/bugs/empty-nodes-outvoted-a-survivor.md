# Empty nodes began a new pool, which shut the survivor out

**Found by** a tester of the operator's tools, a model, and by the simulator's seeds 3078655 and 23002238 at `217af9ec`.

**How it showed.** Two of three hosts were replaced, with an empty etcd at new addresses. The surviving meta server was restarted 20 s after the others. The pool was then empty, and the surviving node's log told the operator to restart it.
In both seeds the pool never served with all its nodes again.

**Causes.** They were three, and not one as had been guessed.

| Where | The new pool settled because |
| --- | --- |
| The script | The survivor is no orphan while its old server answers, and two empty nodes outvoted it |
| Seed 3078655 | Its 13 s had passed with no node. All nodes then came at once, and an empty one was heard some milliseconds before the rest |
| Seed 23002238 | The nodes in touch had only disks, and so said that they had no pool. The one with kept memory came 2 s later |

**Fix.** One node of another pool, heard by any member, keeps a new pool from settling. Nodes get 4 s to gather, and disks speak for their pool.
A node with no replica that comes later still joins by itself. One that has replicas stays out: [empty-ledgers.md](../empty-ledgers.md#what-is-left) says why, and has the costs.

**Tests.** `EmptyNodesDoNotOutvoteASurvivor`, `AnEmptyNodeThatComesAMomentBeforeTheOthersBeginsNoPool` and `ALedgerThatIsMountedLateAfterARebootCostsNoDisk` each fail on all four seeds without the fix. The tester's script reads every object with no command.
`ANodeThatSleptThroughAWipeAndTheRestartOfAllOthersJoinsThemOnceItRestarts` lost its restart, and is now `AnEmptyNodeThatSleptThroughAWipeAndTheRestartOfAllOthersJoinsThem`.
