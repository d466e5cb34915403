# An audit of the one view

A model that wrote none of the code tested the pool on real processes for 45 minutes, on the day that [one view](membership.md) landed. It changed no product code.
It used [the audit's](../tests/audit/README.md) pool, record and checker, with scenarios of its own, which are not in the repository. It had four cores, which compilers shared.

**No read gave wrong bytes or a removed version, no acknowledged object was lost without an excuse, no sound pool halted, and no server crashed.** All eight finds are about availability.

## The promises that were checked

The numbers are those of [the guarantees](../docs/guarantees.md).

| Promise | How |
| --- | --- |
| 1 to 7: whole puts, exact bytes, no removed version, honest misses | The checker, over every recorded call |
| 8 and 9: deadlines, and *busy* at once | The checker, which subtracts the stalls of its controls |
| 10 to 12: survivors are readable, replicas are rebuilt, memory is freed | The checker, and a new client at each run's end. Runs with timelines do not check the memory |
| 13 to 15 and 17 to 19: full pools, listings, expiry and clears | Only by `chaos_kept_full`, `chaos_wide` and `expiry_chaos`, and the scenarios with disks |
| Reads outlast the ledger and all meta servers but one | Reads that need a lookup, by a new client or each second |
| A lost ledger halts the pool, and `recover` brings it back | Wipes, rollbacks and restored backups |
| The ledgers, disks and kept memory of `af5ea743` and `63604b1b` open whole | 300 keys, compared after the upgrade and after one more restart |

## What was run

| Build | Runs | Calls |
| --- | --- | --- |
| `c63c1d36`, on the branch | 101 | 714,870 |
| `f398e2dc`, on the branch | 15 | 363,044 |
| `e6a6f7a7`, on the branch | 18 | 738,486 |
| `ebe89953`, on main | 10 | 182,406 |

The branch was rebased, so only the last is in the history. Most of the audit's own scenarios ran once, on the first build. `damaged_records` did not reach its case there, since it damaged cells that no longer exist.
The new scenarios had 3 to 6 nodes, 2 or 3 meta servers, and one etcd member or SQLite:

| Scenario | What happens |
| --- | --- |
| Mid-change | A node is killed, paused, cut off or restarted. Up to 11 s later the keeper, every server or etcd fails. Also with custodians, disks and TLS |
| An outage after a change | etcd goes 0.02 to 4.2 s after a change, and then one or two servers. 16 s later a new client reads |
| Twelve other outages | Servers restart, pause in turn or reach half the nodes, nodes restart, or etcd comes and goes |
| Seventeen lasting faults | The keeper is deaf, lossy, in a crash loop, or loses large packets, or a node flaps. Beside that come a cold takeover, a node's death, and its return |
| Partitions | One random partition follows another for 200 s, with readers on the nodes' hosts and removes on etcd's side. 442,000 calls |
| Snapshots | About 340 entries pass while a holder and a server sleep, and the holder's keys are removed |
| Orders | Drains and `forget`, while a server or etcd fails. The forgotten return |
| Wipes | etcd is wiped just after a change, and a server dies around the recovery |

These did not use the checker:

| Trial | Result |
| --- | --- |
| 28 upgrades, 14 from each release: a node away or paused, removes before and after, `forget` on either side, crashes with disks, servers killed during the migration, wipes | No removed key came back. Only a forgotten node's single copies were allowed to miss. A wipe between the two releases needs `--keep-unproved` |
| 33,842 calls with TLS, of odd sizes up to 40 MB and in up to 2,000 buffers, through a proxy that split, stalled, flipped, dropped, repeated and cut bytes | No wrong byte, no buffer touched afterwards, and no call 100 ms late. In the first run, on crowded cores, two puts of 10 s timed out behind the proxy that only split |
| 31,800 reads at 400 a second, in bursts of up to 1,000, beside impatient callers, a paused node and killed servers | None failed or was *busy*. The p99 was 2 to 5 ms without bursts |
| Restarts with other sizes of `--memory`, while it was being filled | Every byte was kept |

## Finds

| | Find | In `63604b1b` | State at `ebe89953` |
| --- | --- | --- | --- |
| 1 | One meta server that loses large packets keeps its shards and the view log. Once the others restart, puts, removes and joins fail for as long as that lasts | Yes | Fixed if it cannot read the ledger: puts resume in 11 s. Open, and a known issue, if only its writes are lost |
| 2 | In a ledger outage, two of three servers restart. A third of the lookups then fail, though none does if the two stay dead | Yes | Fixed: none failed in two runs |
| 3 | Two servers lose etcd for 6 s, and the third expels them and dies. Every read fails until one reaches etcd. The guarantees ask only for a server that has run since before the outage | Yes | Not run again |
| 4 | `ledger_forgets_twice` failed: `recover` waited 60 s in a pool that had halted again, and then no node was proved | Yes | Passes |
| 5 | `ledger_forgets_no_inventory` fails: puts are out for 39 s, and the limit is 26 | Yes, 75 s | Last run at `f398e2dc`, where it failed |
| 6 | `out_of_reach` fails: after all nodes were dead for 16 s and came back empty, a stat finds their objects, and reads time out for 8 s | Yes | A known issue |
| 7 | With shared memory, idle connections do not give way enough. 220 clients of one token, at nodes with 256 descriptors, had 18 to 27% of puts fail. Over TCP none did | Not run | Open |
| 8 | With a secret, filling memory ahead opens a descriptor for each slab. With a hard limit of 256 and 2 GiB, a nearly empty node accepts no connection, and says that the host is short of memory | No: it had 49 to 70 open | Open |

## Other violations, and wrong guesses

- `disks_crash` failed as the known issues say, and so does `63604b1b`.
- `chaos_kept_full` had two late calls and a slow refusal within half a second, while the controls stalled for 70 ms and six pools shared the cores. The same seed passed on `ebe89953`, with fewer beside it. Starvation is the likely cause, but it is not proven.
- One mid-change seed with disks had three *unavailable* puts in two runs, while the only etcd member was paused. The checker takes one member for a minority, so the scenario is at fault.
- The model first reported find 4 as failing three times out of three, before two of those runs had ended. Both passed.
- Stalls of 40 s and more after restarts looked like a starved thread that fills memory. Beside spinning processes the slowest read took 21 ms, so that guess was wrong. Every stall had the limit of 256 descriptors, which led to find 8. That this caused them is not proven.

## What was not tried

More than 6 nodes or 3 meta servers; more than a few thousand live objects beside the new scenarios' faults; a log that overflows; clock drift; cloned nodes; the outage limit's two hours; damage to the view log's own cells, except among all values;
Helm; C++ clients and old clients; sanitizers; GPUs and engines; admission in a real overload; and a node of hundreds of gigabytes.
No bug was planted to show that the new scenarios notice a stale read. Only the checker's own `selftest.py` speaks for that, and it passed.
