# A sound disk was emptied beside kept memory, or beside an older disk

**Cause.** A node had one stamp for each shard. With kept memory that was the memory's, so any disk that was not as the node had left it had to go.
Without kept memory it was the oldest label's, so one old disk cost all the others. A rule against that compared the labels' numbers, which mean nothing between nodes.

**Fix.** Each source is judged by itself. The node drops only what a disk with too old a label has brought of a shard, and the rule about numbers is gone.
Beside such a disk, kept memory is reported as `memory_synced`, and passes the checks of any returning node: the roster, and the log's base. Until a shard has a lease, no disk's label gets later.
[The argument for disks](../disk-restarts.md#who-remembers-what-a-disk-may-hold) never asks who brings one, so it holds unchanged. The model has not been given this case.

| Other option | Why not |
| --- | --- |
| Treat the memory as one more disk | A node that had no disks has no valid label. If it was forgotten, a removed object would come back |
| One stamp, the oldest | An old disk would cost the node its memory |

**Found on the way.** A read that needs no lease could bring a replica into memory before its disk had been judged, where it outlived that disk's refusal. A replica now returns to memory only under a lease.

**Tests.** `MayBeMovedToANodeThatKeepsItsMemory`, `MayBeLeftOutOfOneStart`, `OutliveALastLabelThatWasNotWritten` and `NoObjectReturnsToMemoryWithoutALease` failed before.
`OfSeveralNodesAreEachJudgedByTheirOwnLabel`, `BringBackNothingRemovedBesideKeptMemory` and `DoNotVouchForTheMemoryOfAForgottenNode` guard the new paths.
The last fails without the roster's check, and `KeptMemoryBringsBackNothingFromAnOldCopy` fails if no disk is refused.

In a throwaway trial, the simulator swapped in copies of any node's disks during restarts with kept memory. Of 1,500 seeds from 25,000,000, none brought a version back or lost one.
One made a needless repair after a cold takeover. The likely cause is an older rule: once a node has lost some of its disks' replicas, all that it lacks counts as lost, and not as shed.

## Left open at the time

A disk was emptied once a node has run at its address without it for about 15 s. The checkpoint then passes its label, and changes leave no tombstones for it. Believing it after that would bring removed objects back.

The only cure is to hold the checkpoint back. But an owner cannot tell a disk that will return from one that was thrown away, and its roster has no entry for a run that has a successor.
Every replaced drive would make each put wait for the ledger until an operator forgot it. That needs a name for each disk in the log, and a command. [That has since been built](../named-drives.md).

A version that is on two of a node's disks was kept only if the disk that was read first was believed. That is [now fixed](old-copy-beside-its-disk.md).
