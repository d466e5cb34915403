# What the seeds found once the nodes were the truth

The simulator's checks were written when the ledger had a record for each object. A reviewer who wrote none of the new design ran fresh seeds against it, and asked of each failure
whether the product broke a promise, or the check demanded something that the documents of `8291244` exclude.

## Where the checks were wrong

**A node dropped a shard after the ledger had lost a change that it missed** (seed 646 of `83f8473`). The node was cut off for 14 s, a key of the same shard was removed with a tombstone, and the ledger was wiped before the node had a lease again.
Promise 10 excludes exactly this, but only stories could say so, and never of a last copy. `check/missed_changes` now excuses a drop only if all of these hold:

- The ledger took a tombstone in that shard while that run of the node was alive.
- The node has got no lease for that shard that it asked for since then, and has none now.
- The ledger was then wiped or rolled back, and that left it without that very tombstone.

It reads the ledger and the node's leases, and not the log's base or floor. An overflow or a lost `forget` excuses nothing, since no seed has either.

**A node failed before it could report an eviction** (seed 10000228 of `83f8473`). The ledger was losing writes, so the new owner had logged no view and asked for no inventory when it died, 4 s after the eviction. The node died next, and its replica was rebuilt.
The documents count an eviction as a loss if "the node failed before it could report it". The check took a report for made once the owner had read any later message. That was true of the old design.
Now a node can report only to an owner that has its inventory, so the news counts from when one has. This replaces the rule for an owner that had given the shard up, which is one case of it.
The first guess, that the node had been offered no lease, was wrong.

The window is real, and it is longer than it was: a takeover's inventories now wait for two entries in the ledger.

**The ledger lost `init --replace`** (seed 10000148 of `1cd2ffd`). It was wiped before the new pool had settled, so the servers adopted the nodes' old pool, with its objects. The check of promise 12 called those strays.
It now accepts a version that nothing but the replacement had ended, and only if the ledger again names the very pool that it belonged to.

**A node knew no live meta server** (seed 10100114 of `1cd2ffd`). Every server in its `--pool` was down, and the owner was a newcomer that it had never heard of. The assumptions say that such a node is cut off, so its replicas count as lost.
The check now agrees, but only while all those servers are down, and the owner has never heard from that node.

## Where the product was wrong

[A lost replica was taken for an evicted one](bugs/failure-taken-for-eviction.md), in two ways.

**A put was acknowledged although its replicas were never readable at one time** (seeds 105739 and 10101530 of `1cd2ffd`). One holder committed and evicted while the other was paused or cut off.
After slow commits the owner asks the holders again, and since `d5cdec2` it took any answer for a yes. It again needs a real yes, and otherwise the writer makes good the replica.
Story: `APutWritesAgainAReplicaThatWasEvictedBeforeTheOtherWasPublished`, which fails on all 8 seeds without the fix.

## Still open

These fail the checks, which were left as they are. The seeds are those of `1cd2ffd`.

- **10102037: a removed version came back.** Only one node had the tombstone's mark. It lost power, the ledger was wiped, and an old holder returned. By the run's narration this is
  [a case that cannot be won](nodes-are-the-truth.md#what-cannot-be-won), but the checks cannot yet tell it from a bug.
- **110218: a needless repair.** A node shed its spare, and 6 s later it and the keeper were both drained, while the owner changed. The cause was not found.

- **40000197 at `d751cb55`: a put failed after every fault was over.** Its commit took over 50 ms, so the owner asked both holders again, and other puts had evicted both replicas meanwhile.
  The version had been readable, so the writer may not start again. We first blamed a handover that waits only 250 ms for changes, but 96 runs of real processes never cut one off.
  It has [since been fixed](bugs/evicted-during-its-commit.md).

## An eviction that no live process knew of

Seed 40000283 at `d751cb55` was called a needless repair. Two nodes shed their spares 30 ms after the owner had been cut off. The next owner could not write its log, and so took no inventory,
until one of the two had been killed. Nobody could tell that replica from a lost one. The check had ended its wait for an inventory on the word of the owner that was cut off.
It now takes no word from an owner while that is cut off from the node. The limit of 6 s stays.

## The runs

| Commit | Seeds | Failed | Which |
| --- | --- | --- | --- |
| `1cd2ffd`, with the first two checks mended | 1 to 750, and 10000000 to 10000269 | 1 | 10000148 |
| The same | 100000 to 110999. The first 3,000 had only the first check mended | 3 | 105739, 106793, 110218 |
| The same | 10100000 to 10102999. The first 1,500 likewise | 5 | 10100114, 10100487, 10100488, 10101530, 10102037 |
| `6f3cc56`, and again with the put's fix | 1 to 750, 10000000 to 10000269, and 20000000 to 20000149 | 0 | |

## That the checks can still fail

Both are in `tests/planted/bugs.py`, and were run on seeds 1 to 750 with the mended checks.

| Planted bug | Seeds that fail |
| --- | --- |
| A repair of the log empties nodes that have missed no change | 2 |
| The other holders are not told of an eviction | 7 |

Nothing was planted against the other two exceptions. Their seeds had been reshuffled by the time that they were built, so they were not seen to turn those very runs either.
