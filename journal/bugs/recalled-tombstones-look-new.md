# A wipe and then a restore empty the disks of a node that missed no change

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a wipe or restore of the ledger costs no sound replica.

## How it showed

Each of 8 shards had 75 old tombstones. A node stopped, and no key changed afterwards. The ledger was wiped, the meta server restarted once, and a backup was restored.
The node lost all its 122 objects, in 2 runs of 2. The restore alone lost none.

## The cause

The tester took this from reading the code, and nobody has confirmed it.
`Tombstones::LogAgain` dates recalled tombstones as logged now. After the restart no mark has that batch, so the next repair's `lost_until` passes every stopped node's label.

## The fix to try

No fix was attempted, for lack of time. Keep a recalled tombstone's first date when it is logged again.

## The test

The story `AWipeAndThenARestoreStillEmptyOneThatMissedNoChange` asserts the wrong behaviour on all four seeds, and fails on each without the trigger.
