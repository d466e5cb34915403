# A disk outlives its node

## The problem

A disk started empty, so a restart lost forty times what memory held. A rolling restart of three nodes lost 313 of 500 objects that had two replicas.
Keeping it is easy. What is hard is that no remove or put may wait for a flush, and that the disk may be an old copy, a clone or another pool's.

## Who remembers what a disk may hold

| Design | Outcome |
| --- | --- |
| A tombstone for every change | No rule at all. But every put then waits for the ledger, always. Not built |
| A checkpoint for each node, and drop notes at the node, in its inventory, in the index and at the standby | The plan, and what the model had until now. A log's head is written again with each entry, and 600 checkpoints would add about 14 KB to it. The roster would also need an entry for each dead incarnation, where it has one for each seat. Not built |
| **One checkpoint for each shard, and drop notes only in the owner's memory** | **Chosen.** The head gains one stamp, and inventories and mirrors gain nothing |

The argument is short. A disk names only what its node held after the lease in its label, L. Suppose that a change at C logs no tombstone. The checkpoint D is then of this owner's epoch, and the key has not been in its index since D.
A believed label has D ≤ L. If L < C, the node had been synced by this owner, so all that it held after L was in the index at some time after L, and it cannot have had the key. If C < L, it was synced after the change.

That never asks whose disk it is. So clones and moved disks need no rule, and `forget` needs none for safety: it only ends the wait, and the checkpoint then passes that node's label. The plan had `forget` raise the checkpoint at once.
With one checkpoint, that would also bar the disk of every node that had left earlier.

One rule was not in the plan. A node from a disk counts as *known* before its inventory, so that no call waits for it. A standby that took over before it had heard of those replicas would remove a key without waiting for that node's lease.
So the first lease waits for the mirror.

### What it costs

- In a pool with disks, every remove logs a tombstone, whether or not the object was ever saved.
- After a takeover, every change logs one until all nodes have reported a label of the new epoch. That takes about 10 s.
- A node with disks that is away holds the checkpoint for all. Notes then pile up, and after 8 million, or a takeover, every change logs a tombstone. In a pool of 600 hosts that may be much of the time.
  Passing that node by would cost its disk instead. The remedy, if this is measured to matter, is a second checkpoint for the nodes that are away.

## What a label is

A summary cannot be rewritten for each drop, so the label has a bit for each listing, and nothing that it does not name is believed. Believing what was saved after the label would keep up to a second more, and need a rule against writing one pool's objects under another's label.

A listing is named by a random number for its run and a serial number. With a serial number alone, a crash would let a later label's bit name an earlier run's listing.

The first version wrote a label every 5 s. A user who fills a node and kills it would lose all of that, so one now follows a second after any save. Owners still hear only every 5 s.

Labels are not charged to the budget for wear, since they cannot be declined.

## A stalled drive

This was the first choice. Such a drive is now [held](drives-in-doubt.md#a-drive-that-does-not-answer).

| Option | Outcome |
| --- | --- |
| Drop all its objects | A pause of a few seconds would cost 8 TB. Not built |
| Say *miss*, and keep them | A put of the key would then say that it exists. Not built |
| **Drop those that are asked for, after 5 s in which no read has ended** | **Chosen.** The time is counted in the node's own ticks, so a paused node blames no drive |

`Drive::Stop` used to wait for its transfers, so a stalled drive would have cost the node its kept memory too.

## How long a start takes

All are from three cores of a busy virtual machine, whose host caches some of its drive. The first two are `bench/scaling/disk_restart.py`, from SIGKILL to the first read, three times each. Every saved object was found.

| On the disk | Seconds |
| --- | --- |
| 36 objects of 150 MB, on 8 GiB | 0.16, 0.10, 0.10 |
| 131,252 objects of 16 KB, on 4 GiB | 1.15, 1.27, 1.11 |
| 51,375 objects of 40 to 400 MB, on a sparse file of 8 TB, with io_uring | 3.18, 3.77, 2.20 |
| The same with threads | 4.25, 3.69, 3.76 |

A disk of 8 GiB has only 64 segments, which says little of 29,802. But a start reads no object's bytes. So a throwaway program wrote just the label, the starts and the summaries of a full 8 TB, which took 683 MiB, and timed the store's recovery from that, without a pool.
At the second row's 9 µs for each object, the inventory would add under 0.5 s. So about 5 s is projected, against a target of 60. Six million small objects would take about a minute.

## How it was checked

**The model** was changed to this design, which gives its seeds other runs. Without one rule at a time, among seeds 1 to 8,000:

| Rule | First counterexample |
| --- | --- |
| `KeepDisk`, `AwayHoldBack` | 5 and 1,635: objects are lost |
| `NoteDrop`, `NotesStartOver`, `DiskCheckpoint`, `DiskBase`, `DistrustDisks`, `SyncBeforeLabel`, `HeirAwaitsLoad` | 84, 2,988, 1,274, 3,165, 374, 3,254 and 84: a dead version is back |
| `HeirAfterMirror` | None. The story `AStandbyKnowsOfADisksObjectsBeforeTheyAreServed` fails without it |
| `MarkInLabel` | None, and no test shows that it is needed |

With every rule, 15,000 seeds of each of the four kinds kept 10,065 disks and refused 9,266. Two early violations were the model's own: it turned disks off in mid-run, and left a label on one.
**Seed 10,010,015 still fails, and has no disk in it.** The ledger is wiped, then restored while every node is away, then loses its tombstones, and a remove made under the restored log is undone. That has not been looked into.

**The simulator** passed 1,650 seeds from 25,000,000. Few of them fill a log, so the stories do that. Each of the twelve planted bugs for disks failed a story. They were put in one build behind a switch, not through `plant.py`.

**`chaos --disks`** passed 135 s on six nodes, which recovered 158 replicas. Eight runs of 45 s were then made five at a time, on three cores that were also compiling or simulating.
Four of them broke `recovers`: clients refused their own puts as *busy* after the pool had settled. Two runs without disks beside them passed. The guess is that this is admission on starved processors, but that is unconfirmed, so it is not among the tests.
Admission was then found to take one refused read for an overload, and was mended in `37a83b14`. Of six more runs at once, beside three spinning processes, four passed, with the generator 110 ms late at its p99. The two in which it was 600 ms late failed as before.
