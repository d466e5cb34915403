# A wipe and then a restore empty the disks of a node that missed no change

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a wipe or restore of the ledger costs no sound replica.

## How it showed

Each of 8 shards had 75 old tombstones. A node stopped, and no key changed afterwards. The ledger was wiped, the meta server restarted once, and a backup was restored.
The node lost all its 122 objects, in 2 runs of 2. The restore alone lost none.

## The cause

`Tombstones::LogAgain` dates recalled tombstones as logged now. After the restart no mark has that batch, so the next repair's `lost_until` passes every stopped node's label.

## The fix

Recalled tombstones keep the date that the mark's bounds give for the last of them. They share that one date, so a node that missed only the last can still lose the shard in a second repair.
Their batch is still dated by the repair, which matters only when the log overflows.

## The test

`AWipeAndThenARestoreCostOneThatMissedNoChangeNothing` fails on all four seeds without the fix.
