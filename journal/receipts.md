# Receipts: an absent holder costs the log only its own keys

A model designed, built and tested this. The code is `meta/log/receipts`, `meta/index/absent_holders` and `node/control/behind_replicas`.

## The problem

A shard's log has room for about 63,000 tombstones. Past that the oldest go, the base rises, and a holder that is behind it drops the shard. Two scripts on real processes showed that this needs no change of the holder's own keys.

| Script | At `af5ea743` | With receipts |
| --- | --- | --- |
| A node with a disk is down, the meta servers restart, and 170,000 new keys are put | 2,105 of 2,105 objects lost | None lost |
| A node with a disk is down, and another tenant puts and removes 8 keys | It lost objects of each shard that overflowed | None lost |

At 2,500 puts a second the first takes under two hours, and at 30,000 nine minutes.

## What any fix needs

A bounded log must forget some changes. To forget only those that do not concern the holder, it must know the holder's keys, and it must still know them when every meta server has restarted. So they go in the ledger.

| Design | Outcome |
| --- | --- |
| A base for each namespace | It spares other tenants, but not a pool with one tenant. Not built |
| Fold old tombstones into a Bloom filter | It fills up, so enough traffic still costs everything. Not built |
| List all keys that the holder *could* bring, and log only those | The list must be complete, or a removed version returns. An old copy of the disk has keys that nobody remembers, and a new owner has no drop notes. Not built |
| List keys whose tombstones are never trimmed, and let a holder that is behind keep only those | Safe for the holder itself. But another, forgotten holder may bring an earlier version of such a key, whose remove logged nothing. The model finds that at seed 174 |
| **The same, but list versions** | **Chosen** |
| Write every node's list all the time | It would also cover the first limit below, but for the newest objects. That is 1 GB for 30 million objects with two replicas, against promise 16, and a steady stream of writes in a healthy pool. Not built |

## The rule

A receipt says: this version was alive at some moment, every change of its key since has logged a tombstone, and the latest of those is still there. So a version with a receipt and no tombstone is alive.
That never asks who brings it, or how old the label is. A receipt that is missing can only cost an object, so damage, a budget and a new log need no further rule.

Nothing passes a holder sooner than it did. Until the log overflows, it is judged as before.

- **Issuing.** After a node has been away for 2 to 3 s, one pass over the index issues its receipts. A drive goes without its node, so a copy that an inventory lacks, or that is reported lost, gets one too.
- **Trimming** logs a tombstone again if its key has a receipt. Each namespace with a receipt has one of its own, for its clears.
- **Returning.** The node marks each replica that it would have dropped, and the owner has those dropped that have no receipt. The node stays behind until its lease, in case the inventory breaks off.
- **Ending.** They go when the node is back and all its drives have new labels, when it is forgotten, or to make room.

## What was nearly wrong

- **Judging a node as a whole** needs no change to nodes. But one old drive would then cost a node its sound drives and memory, whenever the index lacks them.
- **Writing a receipt for every copy that vanishes.** Each takeover's inventories lack what was evicted meanwhile, so that would be a cell for each node in each shard. Those now stay in memory, unless a drive is left out or no newer label comes in 20 s.
- **Cells that count by being there,** with no list in the head. One that an owner missed, and a later one found, would revive what was removed in between.
- **Keeping whatever the index has from any node.** It is safe, but an old copy of a disk then brought surplus copies, which `OfSeveralNodesAreEachJudgedByTheirOwnLabel` showed.
- **A server of `af5ea743`** passes the head's new fields on, and logs nothing for them. So the head names the term that kept them, and any other voids them.

## What it costs

These follow from the constants, and were not measured at that size. A receipt takes 16 bytes of the ledger, and about 30 of its owner's memory. A shard has at most half as many as tombstones: 8 million in all, or 6% of the quota.

| Away, with two replicas | 0.8 million objects | 30 million |
| --- | --- | --- |
| One node of 600 | 2,700 receipts | 100,000, or 1.6 MB |
| A rack of 30 | 80,000 | 3 million, or 48 MB |

Each holder also takes a cell in each shard, and four bytes of its head. A shard writes one cell at a time, so changes pass in between. While a shard has receipts, each change hashes its key once more.

## Limits

- **A holder that goes together with every server that knows its keys** has no receipts, as when one host stays down after a power cut. Take two runs in which it had different keys. The ledger and all that runs are the same in both, so each put may be of one of its keys, and no bounded log has them all.
- **Over 8 million objects away at once.** Holders without drives then lose their receipts first, and then the oldest.
- **An object that its node had evicted** gets none, though a drive may still have it.

In these cases an overflow costs what it did before.

## How it was checked

`tests/model/receipts.cpp` came first. Its log has room for three tombstones, and copies of disks come back at any time. 200,000 seeds passed. Without one rule at a time:

| Rule | First counterexample |
| --- | --- |
| `Issue` | 1: an object is lost |
| `LogChanges`, `Carry`, `CarryClears`, `NameVersion`, `LogUntilRead`, `EndWhenLanded`, `VoidAfterOld`, `StayBehind` | 96, 96, 34, 174, 520, 81,194, 303 and 8: an ended version is back |

Its one violation with every rule was its own: a forgotten drive's keys left the index without drop notes.

**The stories** are in `shared_log.cc` and `disks.cc`. Thirteen parts of the code were switched off in turn, in one build. Twelve failed a story. None failed without the node's staying behind, so `ANodeIsStillBehindAfterAnInventoryThatBrokeOff` was added, which does.
No story covers the wait for the standby after such an inventory, or receipts that outgrow their budget.

**The simulator** ran 1,500 seeds from 20,000,000 and as many from 25,000,000. None failed at `af5ea743`, and one did with receipts: 25,001,093, by a needless repair, which was not traced. Other changes of that hour had moved the seeds too.
The random runs never fill a log, and their checks have no excuse for an overflow. So a throwaway build gave the log no room at all, and ran 400 seeds from 25,000,000 and 600 from 10,000,000.
Nodes listed 1,134 replicas as behind, of which 989 had a receipt. No ended version came back. Two runs lost an object: one that was held after a wipe, and one whose node was cut off 0.2 s after a takeover from a dead server. The second looks like the first limit above, but that was not confirmed.

## Puts still wait for the ledger

While a node with disks is away, a new owner still logs every put, until the log has turned over. In the first script 171,750 puts logged 139,959 tombstones. That now costs no object, and a drive with receipts no longer holds the checkpoint for a second turn of the log.

Passing the holder as soon as its receipts are written would end the wait. It is safe, but would lose objects unless the receipts are complete, and a new owner cannot tell that: its index also counts as knowing a node that came back from a disk and died before it had listed.
The owner that saw the node in good order could say so in the cell. That was not built.
