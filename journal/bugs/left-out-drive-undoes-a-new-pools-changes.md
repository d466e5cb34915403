# A drive that is left out beside an empty ledger undoes removes and replacements

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a removed or replaced version never comes back.

## How it showed

After a power cut, the ledger and one of a node's two drives were not mounted. The node started with `--skip-missing-disks`, as the recipes have it.
150 keys were removed, as misses, and half of them were put anew. The operator then went back to the first ledger, as the manual says.

| Case | Dead versions served, of 150 |
| --- | --- |
| One drive is missing | 76 and 79 |
| It fails to open | 77 |
| Both are missing, and the new pool serves after 13 s and not 30 | 150 |
| The control | 0 |

## The cause

The tester took this from reading the code, and nobody has confirmed it.
`WitnessChanges` records a new pool's changes only in the labels that the node holds. The other drive's label has given the shard up, but each label is judged alone.
A node without any of its drives passes for an empty one, so the wait of 30 s is skipped too.

## The fix to try

No fix was attempted, for lack of time. Let a label that has given a shard up bar that shard on the node's other drives, and count a node that skipped a drive as one that may have objects. With all drives missing, that only restores the wait.

## The test

The story `ADiskThatItsNodeLeftOutMeanwhileStillUndoesAChange` asserts the wrong behaviour on all four seeds, and fails on each without the trigger. It leaves out the only drive of a node.
