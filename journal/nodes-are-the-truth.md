# The nodes are the only truth

## The problem

Every key had a record in the ledger, so two truths had to agree. Each fix for a ledger that was rolled back, copied or damaged had added a mechanism (sums, salvage,
witnesses, registries, proofs, moves, past pools), and the audit still lost 93 objects in four scenarios. A stranger's node, a node that had slept and a volume that was mounted
late each emptied a pool. A pool ended at 4.1 million objects, where a takeover took 52 s, and at about 27,000 puts a second. Every read stopped 10 s after etcd did.

## Two paths, both built

| | Mend the records | No records |
| --- | --- | --- |
| The three scripts that emptied a pool | No harm | No harm |
| A wiped ledger | Needs `init --replace`, and empties the pool | Costs no object |
| A stale copy of the ledger after a long outage | Still empties the pool | Costs only the shards of nodes that missed a lost change |
| Reads without etcd | 10 s | Two hours |
| Limit on objects | etcd's quota | The meta servers' memory |

The first was built as a fallback, in case the second did not work in time. It is commit `1d09ae8`, merged without effect so that its code stays in the history.
[docs/metadata.md](../docs/metadata.md) describes the second.

## Where the code differs from the plan

The plan came with a randomized model of one shard. Most of these differences [were put into it](metadata-model.md) only after they had been built.

| Difference | Why |
| --- | --- |
| It went in at once, and not with the records and the index side by side | Keeping both consistent would have been a third design, to be thrown away. The checker was [rebuilt first](checker-without-records.md), on the old code, so it had no part in the new one |
| A mark has its views without their member lists, and says only whether this node is in each | 600 members in each of 256 marks on each of 600 nodes is 92 million entries. A repaired log then counts a view's members as they name themselves, which can only delay its closing |
| The epoch is in the log, and not in the pool's map | A lapse then takes a new epoch without a swap of the map, which all servers contend for |
| The roster is keyed by *seat*: address, kernel and network namespace | A provable restart is then the same entry with a new incarnation, and needs no rule of its own |
| Lists of nodes are cells that the shards share, by hash | Otherwise one node's joining rewrites 256 lists |
| A repair or relay is ordered only after the standby has heard of it. A node drops its relays when its lease lapses | Relays then need no tombstones |
| `init --replace` gives a new id and a generation from the wall clock. A server that finds its ledger empty founds the id that it remembers | Nodes must tell an operator's new pool from a wiped ledger, and only the first may empty them |
| A node that has objects but is not on a trusted roster drops the shard | Changes left no tombstones for it |
| A server that was just fed by the last owner, or whose pool never had a log, does not wait 4 s for nodes | Otherwise every rolling restart stalls puts for 4 s, and `rangewell up` takes that long |
| A slow standby is dropped from the view only when a change has waited 200 ms for it | Dropping it whenever it was silent made the next takeover cold for nothing |
| Of two copies of a ledger, nodes obey the servers that serve more nodes | "Stay with the first" left the nodes divided for good when both started together |
| An owner keeps a shard while it is waiting out a silent node's lease | A server that crashed every 7 s got its shards back each time, so no wait of 11 s ever ended |
| After a warm takeover, a node that kept its lease takes new keys before its inventory has ended | Inventories take time in proportion to the objects. Removes, and puts of keys that it is listed for, still wait |

## What the simulator found on the way

- A new field of `Sync` had no entry in the table of limits, so no standby ever followed.
- Two views that were logged in one entry had the same id, so a poll of one counted for the other.
- A node's report of a damaged replica could come before any holder's report of the object, and was then taken for an eviction.
- A remove's retry was answered before the standby had heard. After a takeover a second remove found the version too, and both returned true.
- A stranger's node that had fallen silent kept a server disowned.
- Each lapse of an owner began the repairs' grace again.
- `init --replace` was undone if the ledger was wiped before the new pool had settled.
- A node whose link to the owner fell silent left the view before the other servers' word of it had come, so the standby could not renew it.
- A remove never ended if its last copy, a relay that was still being ordered, was struck off before the node had answered the drop.
- [Six more](tests-changed-by-the-new-metadata.md) were found when somebody else converted the stories.

## What testers found on real processes

The simulator's 6,000 seeds had shown none of these. Each now has a story, or a test in `test_ledger_mishaps.py`.

| Found | Cause | Fix |
| --- | --- | --- |
| A paused node lost all its 199 objects to a wipe, though it had missed no change. With a server at a new address, changes were instead held up for 2.2 hours | A repaired log had only the terms in the marks that it saw. The sleeper's older mark caused a second repair, whose base was the floor of tombstones logged since the first | The marks stand for the epochs before them too |
| The same again after a restore: 200 objects lost, or 70% of puts held up | The backup had the sleeper's epoch, but not as far as its mark | A repair forgets the backup's positions in those earlier epochs |
| After a restore, an acknowledged put was destroyed and a remove undone | The restored log's epoch, 2, was below that of a sleeper's stamps, 4 | An epoch is at least the Unix time in seconds. That needs clocks that are roughly right, and only for this case |
| 314 of 1,000 objects kept one copy for good | A shard that a node drops on orders looked evicted | A node reports the last epoch in which it had to do that |
| A pool was down for good after a restore to before `init --replace` | Nodes of a later pool only stopped the servers. Following their word would let a stranger end a pool again | The servers follow a node that was in the restored pool itself, and left it |
| A pause of 2 s stopped puts for 6 | The owner kept its shards, and waited 4 s for nodes | No wait after a pause of under 5 s, once every member has reported |
| An owner whose link was up for 0.4 s in each 1.9 kept its shards | Its beats got through, but not the two calls in a row that mark it cut off. Falling silent 3.5 s, and then 1.25 s, after it knew itself unsteady still left 9 and 7 of the audit's puts timing out, of 24 | It stops beating in its second gap, unless the others' beats show that the ledger itself was away |

## One change to the checker

A put is now two rounds, and its holders commit one after another. The checker used to want an instant at which all replicas were readable. It now wants an instant at which all were complete,
and each to have been readable before the acknowledgement. In return its excuse for a node that was away for over 10 minutes is gone.
**That was too loose, and hid a bug:** a put was acknowledged after one holder had lost power between the commits. [The review](tests-changed-by-the-new-metadata.md) tightened it to 55 ms, and a slow round is now confirmed again.

## What cannot be won

- The ledger forgets a remove, every node that had its mark is silent or has restarted, and a holder that was away returns.
- Two copies of a ledger have owners that hear no node in common.

Each looks exactly like a pool whose other nodes have died, whose objects must be served. etcd's guard keeps both rare.

## Not built

- An inventory still passes over the node's whole store, 1,024 replicas at a time, once for each server that asks.
- `put_many` still runs each put's rounds separately.
