# Forgetting another node, and then a wipe or restore, costs a left-out drive its objects

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a wipe or restore of the ledger costs no sound replica.

## How it showed

A drive was left out, and `status` said that it was awaited. A node without disks died, and was forgotten by its address. No key changed.
After a wipe, the drive's 64 objects were misses, in 2 runs of 2. After a restore they were dropped. Without the forget, all were served.

## The cause

The tester took this from reading the code, and nobody has confirmed it.
`Views::OthersWereSyncedSince` ignores named drives, so `DropForgotten` raises the floor as if that cost nothing. `Recall` makes that the base, which bars the label.

## The fix to try

No fix was attempted, for lack of time. Count awaited drives among the others in `OthersWereSyncedSince`.

## The test

The story `OneThatIsLeftOutIsStillLostToAWipeAfterAnotherNodeIsForgotten` asserts the wrong behaviour on all four seeds, and fails on each without the trigger. A first version did not show the bug on the two seeds where the drive's node lost power. The reason is not known.
