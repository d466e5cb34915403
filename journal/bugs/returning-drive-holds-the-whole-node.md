# Mounting a left-out drive again makes all its node's older objects misses

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that each of a node's disks is judged by its own label.

## How it showed

A drive was left out. The ledger was wiped, and another node died. The first node kept its lease, and served its 160 objects.
Restarted with kept memory and the drive, it held all 160, though none was ever on that drive. The same restart without the drive served them.
They were misses until `rangewell forget witnesses`, which also accepts the risk for the drive.

## The cause

`ShardState::HoldIfInDoubt` holds the whole shard for the oldest of its labels.

## The fix

If a node has replicas that are not in doubt, it holds the doubted drive as it does one that does not answer (`DiskLabels::HoldThoseInDoubt`). To the pool the drive is then still left out, so changes go on leaving it tombstones.
Owners now tell nodes when a gap closes, and the node then takes the drive back.

A flag on each replica was weighed. It would have to be kept in labels and kept memory, and follow a replica from memory to a drive.

**The cost.** Nothing is written to that drive meanwhile, and nothing is evicted from it.

**Still open.** A drive whose label already has a hold, from an earlier run or another node, still passes that on to the whole shard: `OneThatWasHeldOnAnotherNodeStillMakesItsNewNodeHold`.

## What a tester of the fix found

- **`217af9ec` served such a drive,** with 7 and 5 dead versions, since its label had no hold. It now gets one last label, with all its leases hidden: `AnOlderReleaseWouldServeNothingOfADriveThatIsHeldWhole`.
- **One doubted shard held the whole drive,** so 46 objects missed where 1 had. If at most half of the shards are in doubt, the node now takes the drive back, and holds those shards as before, with its other replicas of them: `ADriveThatIsMountedLaterHoldsOnlyTheShardThatChanged`.

The fix also gave seed 10000075 a new run, with a "needless repair". That copy was for a drain which a restart ended 0.2 s later, between two of the checker's looks. The checker now also looks just before a restart.

## The tests

`OneThatIsInDoubtIsHeldAloneUntilItsWitnessIsBack` and `OrUntilAnOperatorAcceptsTheRiskAndItThenBringsBackNothingRemoved`.
