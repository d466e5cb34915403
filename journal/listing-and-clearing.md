# Listing and clearing a namespace

**The problem.** Nothing showed what a pool holds, or emptied a namespace. Both must work at a million keys, and a clear must hold against any node that comes back.

## Listing

The index is in the order of hashes. A second index by key would give sorted pages, but would cost every put and every entry, so it was not built. A listing passes over the shards, 256 entries a request, one request at a time, and the owner keeps no state.
A cursor that named the last entry would show other tenants' keys, or their CRCs. It is therefore the roundest number between two hashes, or one of the caller's own keys.

## Clearing

One order to each node for each shard would be fewer messages. But it would need its own rules for repairs, relays and puts under way, so it was not built: each entry is retired by a remove's code, and nodes know nothing of clears.
A tombstone for each key would fill the log if a node is absent. So those retirements share the namespace's tombstone, which the log's head holds once.
The stamp comes in a first round, as for a remove, and holds for one epoch, because a mirror's entries have no stamps.

The new thing is a tombstone that is logged while nodes with leases still hold what it ends. The model got that as seeds from 40,000,000.

| Rule left out of the model | Counterexample in 20,000 seeds |
| --- | --- |
| `ClearLogsFirst` | 40000026 |
| `ClearAwaitsUnknown` | 40000002 |
| `AwaitEndedDrops` | 40000293 |
| `ClearLogsAgain` | None. The story `OutlastsAWipeThoughTheNodeFellSilentDuringIt` fails without it |
| `TrimByLogged` | None |

`AwaitEndedDrops` was not foreseen. The model's first run failed 190 of 20,000 seeds: the tombstone had an item refused, and a remove was acknowledged while that drop was on its way to a node with a lease.
The product already counts such a node as a holder until it has obeyed, and the model had left that out as needless. With it, 80,000 seeds with 196,467 clears pass. These figures are from before the model's disks changed.

Seven planted bugs are each caught by a story. Two, the lack of either tombstone, were missed at first: every key had a second replica, whose retirement logged the tombstone anyway.
One real bug came later, [with disks](bugs/remove-joined-a-clear.md).

## Figures

All are from `bench/scaling/managing.py`, with three nodes, two meta servers and both clients on three cores of a machine whose load was about 100. A read here is a stat and then a read, of another namespace.

| Retirements at once in each of 8 shards | Clearing 100,000 | The reads' p99 |
| --- | --- | --- |
| 64 | 4.2, 4.5, 4.3 s | 25, 23, 22 ms |
| **16** | 4.3, 4.4, 4.0 s | 10, 11, 9 ms |
| 4 | 5.4, 5.1, 5.8 s | 6, 6, 8 ms |

The profile is flat, with a quarter in the allocator. Putting 200,000 took 16 s, and clearing them 11.

| | 1,000 keys | A million, in two runs | The reads' p99 at a million |
| --- | --- | --- | --- |
| Nothing | | | 1.2, 0.8 ms |
| `pool.keys()` | 35 ms | 4.3, 4.0 s | 2.7, 2.1 ms |
| `rangewell ls` | 43 ms | 4.3, 4.0 s | 2.4, 2.0 ms |
| One key's prefix | 24 ms | 1.6, 1.5 s | 2.7, 1.2 ms |
| `pool.clear()` | 0.28 s | 35 s with 64 at once; 49 s with 16, beside other tests on those cores | 27, 21 ms |

So a clear does disturb reads where it shares their processors. C++ was timed only through `ls`, and the `clear` command not at all.

## vLLM

`reset_external` clears the engine's whole namespace. In `default` that could take other programs' objects, so it refuses there. It also refuses while its own transfers are under way, since a save would land after the clear. A pause or a sleep never clears.
