# Quotas, and sharing memory without them

## The problem

A tenant with 30 objects of 1 MiB lost all of them to another's puts, in a pool of 768 MiB. Nothing limited a tenant, and no figure named one.

## Sharing without a quota

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| The largest namespace always gives way | An idle small one is never reclaimed, and one with 1% of the puts grows to half of the pool |
| Evict the greatest age times size | A flood that turns the pool over in a second still takes what is read every five |
| Requeue a protected replica | It scrambles that namespace's order, which its quota needs |
| **30 s of protection, and then age times size, up to 8 times** | The tenant keeps 30 of 30 through 2,000 MiB. An idle one ends with nothing |

The 30 s and the 8 are judgement: there is no trace with several tenants to tune them on. Protected replicas stay at the head of the order, where they would have made the node seem to hold older objects than it does, and stopped
shedding. So the policy notes where it is really evicting.

With one namespace, `ChooseFairly` returns the policy's own choice. **That `chat`'s hits are unchanged rests on this, and not on a measurement.** Runs of 4 hosts on three shared cores were overloaded (`p99_over_aim` 18 to 200), and show nothing:
`hit_vs_lru` was 0.13, 0.13 and 0.37 before and 0.26, 0.03 and 0.28 after on the synthetic trace, and 0.36 and 0.31 on the agents'.

A search within a namespace passes over the others' replicas, once each. With hundreds of quotas and tens of thousands of calls a second on one node, that would cost. A tree for each namespace would remove it.

## Enforcing a quota

| Option | Verdict |
| --- | --- |
| Each node has its part | Not built. 100 GB over 600 nodes is less than one object, and uneven placement evicts under the quota |
| Owners evict | Not built. It needs an order of use for each namespace in every shard |
| **One server adds up the nodes' reports, and trims the node with the oldest victim** | Below |

`bench/scaling/quotas.py`, one run of 4 s for each row, on three busy cores. The pool has 128 MiB, the quota is 32, and a smaller tenant read all its objects throughout. *Order* is the share of the surviving objects that are newer than any evicted one.

| Objects | Most held, and settled, over the quota | Order (full pool without a quota) | Servers' µs a put (without) |
| --- | --- | --- | --- |
| 2 KB | 1.009, 1.000 | 0.99 (not full) | 153 (141) |
| 100 KB | 1.004, 0.998 | 0.92 (0.94) | 418 (538) |
| 2 MB | 0.999, 0.999 | 1.00 (0.98) | 2,922 (3,012) |

The most was sampled between bursts of puts, so it misses the peak within one. Setting a quota took 5 to 19 ms from Python.

## What went wrong

- **A paused node's excess was taken from others' younger replicas.** A story kept 5 of 8. A node that does not answer an order now stops counting.
- **Orders first said how much to keep.** That seemed idempotent, but it also evicted a put that had landed since the report: 7 of 8. They now say how much is to have left in all.
- **A restarted node counted versions that had been removed meanwhile,** and 3 of 48 live objects went. It now reports nothing until it has every lease. Only a tester's script checks this.
- **A node that returned after its replicas were rebuilt** took the namespace over its quota. 7 of 48 objects went while 24 kept three copies. [Surplus copies no longer count](bugs/surplus-copies-counted.md).
- **A sum of reports from different moments counted a replica twice.** [A census now confirms it](bugs/sum-of-different-moments.md).
- **A write's steps doubled without limit,** so one that stopped just past half of a node-sized object could evict everything else. A story with a hostile tenant began to fail with 7 evictions, and passes with steps of at most a 16th of the node.

## Figures

Hits are added up when a node reports its reads to the owners, so a read from memory does no more counting than before. The metrics are the nodes' own, since a meta server's sums would fall whenever a node restarts.
Prometheus sends its token in the clear, which is why there is a right that opens no object.
