# A pool that nobody ordered destroys nothing

## The problem

A meta server that finds an empty ledger founds a pool, since the chart runs no `init`. Nodes took that pool for an operator's order in three places, and for a stranger's in a fourth.
Testers showed [emptied disks](bugs/late-ledger-emptied-disks.md), [dropped memory](bugs/empty-ledger-took-kept-memory.md) and [a survivor that was shut out](bugs/empty-nodes-outvoted-a-survivor.md).

## The rules

1. The map has a `founding`: 0 if `init` wrote it, and otherwise a random number, new each time that a server founds the pool or founds it again. Nodes keep it, in their labels too.
2. Only a map that `init` wrote is an order (`IsOrdered`). Between two pools that `init` once made, the later generation still wins, whoever wrote the map last.
3. A server's own pool does not settle while any member hears a node of another pool, unless that node has seen its own pool alive beside this one. It also waits until nodes have been willing for 4 s.
4. A node with only disks says whose they are. If no running node speaks for a pool, the server founds a new one after 30 s. At first it took the disks' id, which [mixed two live pools](bugs/new-pool-takes-a-live-pools-id.md).
5. A disk that was labelled under another founding is *held* (`node/restart/unvouched_drives`). The node forgets its replicas, but writes the old label again until it first saves something there.
6. When a shard's floor shows a change under the new founding, the held label takes that shard's new mark. The old ledger then finds its log behind that mark, and bars the shard's labels, as after any lost write.
7. A node with no replica joins a pool that has taken its own pool's place and is serving.

All the new fields are safe when absent, so the protocol's number and the formats are unchanged. An older node or server acts as it did.

## Options

None of those that were rejected was built.

| Option | Why not |
| --- | --- |
| Only `init` founds a pool | The chart and the documented recovery from a lost etcd run none |
| Serve nothing while any disk has another pool's label | The chart's disks are host paths, which outlive `helm uninstall`. A second install would never serve, nor would a pool after a real wipe and a power cut |
| Nodes with disks join a pool with a new id | That was seed 23002238: a node with kept memory came 2 s later, and was shut out. With the old id it is an absent node, for which changes leave tombstones |
| Serve the disks once the pool is founded again | A label may be 5 s old, and the tombstones of those seconds are only in the missing ledger |
| Hold the disk, and write nothing to it | The old ledger, once back, would serve what had been removed or replaced meanwhile. `AHeldDiskDoesNotUndoAChangeThatWasMadeMeanwhile` shows that |
| Keep held replicas in the store, hidden, and evict them one by one | A drive would mix two foundings' replicas under one label, which needs a new format. It belongs with [the later steps](doubt.md) |
| A new pool gives way to a node that comes late, if it has changed nothing | That node may have missed a remove whose witnesses have all restarted. It would turn a miss into a wrong answer |
| A running node joins with its memory hidden | No evidence can ever come that would admit those replicas, and joining takes away the operator's choice of the old pool |

The 30 s is a guess. It covers the volume that was reported 20 s late, and keeps the pool's return, with the 11 s that changes wait after a repair, under a minute.

## What it costs

| | Before | Now |
| --- | --- | --- |
| Put rate, and the read path | | Unchanged |
| A new pool with no `init` | Served 13 s after its first server, or at its first node | The same, or 4 s after its first node |
| An empty ledger, and nodes with only disks | 13 s, and the disks were emptied | 30 s, and changes wait about 11 s more |
| A held disk | | One label a second, not one in 5 s |
| Moving a node with kept memory to a pool that `init` did not make, or that has been wiped since | A restart | A restart after SIGINT |

## What is left

- **A running holder that comes after a new pool has begun stays out,** and its objects are misses. Two runs look alike to both pools. In one, the holder slept through nothing but the wipe. In the other it also slept through a remove, whose witnesses have restarted.
  The first must be served and the second must not. The pool could still use that node's memory, once the store can [hold single replicas](doubt.md).
- **A hold gives the disks back only for the shards that did not change.** Under load that is soon none, so a ledger that is over 30 s late still costs the disks their objects. Witnesses with tombstones would mend it.
- **So does a node that runs on, or keeps its memory, when the old ledger returns.** Its marks are of the other founding, so the logs are repaired, and a repair bars every label.
- **The first save ends a whole drive's hold,** though it needs only one segment.
- **A held disk of another pool id takes no marks,** and only gives up the shards whose floor has risen. If the operator goes back to that pool's ledger, the rest return. [stand-ins.md](stand-ins.md) has what becomes of the other disks.
- **A held label gets the mark up to 1.25 s after the change.** A power cut in that time, with the old ledger back at the next boot, undoes the change.
- **Two pools that `init` made are ranked by the dates of those commands,** unless one replaced the other in its ledger.
