# Mounting a left-out drive again makes all its node's older objects misses

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that each of a node's disks is judged by its own label.

## How it showed

A drive was left out. The ledger was wiped, and another node died. The first node kept its lease, and served its 160 objects.
Restarted with kept memory and the drive, it held all 160, though none was ever on that drive. The same restart without the drive served them.
They were misses until `rangewell forget witnesses`, which also accepts the risk for the drive.

## The cause

The tester took this from reading the code, and nobody has confirmed it.
`ShardState::HoldIfInDoubt` holds the whole shard for the oldest of its labels.

## The fix to try

No fix was attempted, for lack of time. Hold only the replicas that come from a label that is in doubt.

## The test

No test yet.
