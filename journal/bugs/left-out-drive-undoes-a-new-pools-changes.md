# A drive that is left out beside an empty ledger undoes removes and replacements

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a removed or replaced version never comes back.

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

`WitnessChanges` records a new pool's changes only in the labels that the node holds. The other drive's label has given the shard up, but each label is judged alone.
A node without any of its drives passes for an empty one, so the wait of 30 s is skipped too.

## The fix

Every drive that runs notes the changed shards, and the first ledger is told: see [stand-ins.md](../stand-ins.md), which also has what is left.
The tester's script now reads no dead version with one drive missing, or with one that fails to open. With both missing no pool begins, so the script makes no change.

## The tests

`ADriveThatWasLeftOutBesideAnotherUndoesNoChange` and `NorDoesTheDiskOfANodeThatDidNotRunIfOneThatDidIsBack` fail on all four seeds without the report.
`test_no_pool_begins_while_the_ledger_and_every_drive_may_be_unmounted` has the waits, on real processes.
