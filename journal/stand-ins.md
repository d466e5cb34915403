# Going back to a ledger for which another pool stood in

## The problem

A ledger is mounted late, and the servers [begin a new pool](empty-ledgers.md). Clients remove and replace keys there. The operator then goes back to the first ledger, which is sound but knows nothing of that.
Only the labels that nodes held meanwhile recorded those changes, and each was judged alone. So [a drive that was left out](bugs/left-out-drive-undoes-a-new-pools-changes.md), or whose node did not run, served dead versions.

## The rules

1. A pool that no operator ordered *stands in* for another if it has a meta server at an address of that pool's. Its clients are then the other's.
2. A node that has had a label of the other pool notes which shards change. The note goes into every label that it writes, held or not (`node/restart/stand_ins`).
3. Back in the first pool, it reports those shards until it has a lease for each. Their owners log a [gap](doubt.md) that only an operator closes. So every replica that was last synced before is held, on whatever drive it returns, and whenever.
4. A node says how many of its drives it has not read. One such drive makes a new pool wait the 30 s that another pool's disk does.
5. If no node can read any of its drives, no note could be written, and no pool begins without `init`. In `217af9ec` such nodes did not start at all.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| A label that has given a shard up bars it on the node's other drives | It does nothing for another node, nor once that drive's room has been needed, and it destroys where a hold will do |
| Labels of another pool take the stand-in's marks, as those of the same pool do | The repair raises the base to the stand-in's floor, so absent nodes are emptied. If the first pool was alive all along, that is a loss |
| Any self-founded pool stands in | A disk that was lent to an unrelated pool would hold every absent node of its own |
| Compare ledgers' names too | Two pools from one recipe have the same |
| Date the gap by the stand-in's epochs, so that a late witness holds less | A wrong date would then admit |
| Repair the logs as well, so that later changes leave tombstones for what is held | Changes would wait 11 s, and write to the ledger until `forget absent`, even where nothing is held. No evidence can release these replicas anyway |
| No new pool while any node lacks any drive | One bad SSD would stop a fresh install |

A wrong guess: that a label's allegiance names its pool's servers. It forgets each that stops, so after an orderly shutdown a tester, which was a model, still read 4 and 7 dead versions.
The node's `--pool` now counts too. `NorIfTheServerThatStandsInWasTheFirstToStop` failed on all four seeds before.

## What it costs

Nothing on the paths of reads and puts. A note is a byte for each shard, and some addresses. A new pool with a missing drive serves after 30 s, not 13.
In the tester's script about 107 replicas are held, and need `rangewell forget witnesses`. That command also undoes the removes of held keys that were made after going back.

## What is left

In each case the first ledger gets the same inputs in both runs.

| One run | The other | The pool |
| --- | --- | --- |
| A pool is switched off and on. A disk must be served | Meanwhile nodes without a disk of that pool served on an empty ledger, and removed a key. They have restarted since | Serves: `ADiskWhoseNodeDidNotRunMeanwhileStillUndoesAChange`, and `ADiskThatItsNodeLeftOutMeanwhileStillUndoesAChange` for a node that ran without `--disk` |
| The same, and one node is dead for good | That node has the note, and starts a minute after the others | Serves. The note then holds only what has no lease |

A note reaches a drive with the next label, so a power cut in those 1 to 5 s loses it. A meta server of `217af9ec` ignores the report, and that release's labels lack the `--pool`.
