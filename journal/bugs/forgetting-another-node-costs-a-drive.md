# Forgetting another node, and then a wipe or restore, costs a left-out drive its objects

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a wipe or restore of the ledger costs no sound replica.

## How it showed

A drive was left out, and `status` said that it was awaited. A node without disks died, and was forgotten by its address. No key changed.
After a wipe, the drive's 64 objects were misses, in 2 runs of 2. After a restore they were dropped. Without the forget, all were served.

## The cause

`Views::OthersWereSyncedSince` ignores named drives, so `DropForgotten` raises the floor as if that cost nothing. `Recall` makes that the base, which bars the label.

## The fix

A repair raises the base no further than the oldest label that the lost log believed (`Recall`). Since that label, every change to a key that the index had has left a tombstone, whoever was on the roster. Those serve a node's memory as well as a disk.

That needed one more rule. A pool's first checkpoint was the start of its epoch, so it claimed a time in which changes had left no tombstones. It now begins after the last node that was struck off.

| Other option | Why not |
| --- | --- |
| Count drives in `OthersWereSyncedSince`, as the tester proposed | Any tombstone raises the floor too, so one change to another key would bring the loss back |
| One base for memory and one for labels | It was written, and given up before it ran. It needed a field in the head, and holds would have needed two stamps |

## The tests

`OneThatIsLeftOutOutlivesTheLedgerThoughAnotherNodeWasForgotten`, `NorDoesItThenBringBackWhatWasRemoved` and `NorIsItThenDroppedWhileAWitnessIsAway` fail on all four seeds without the fix.
`NorIfThePoolHasSinceGotItsFirstDisk` is for the further rule.
