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

| Option | Outcome |
| --- | --- |
| Drop all its objects | A pause of a few seconds would cost 8 TB. Not built |
| Say *miss*, and keep them | A put of the key would then say that it exists. Not built |
| **Drop those that are asked for, after 5 s in which no read has ended** | **Chosen.** The time is counted in the node's own ticks, so a paused node blames no drive |

`Drive::Stop` used to wait for its transfers, so a stalled drive would have cost the node its kept memory too.
