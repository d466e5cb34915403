# Shedding spare replicas

**The problem.** Kestrel's pool holds about 150 s of writes, a chat's next turn comes after about 120, and half of the memory held second copies.
On two real traces, an ideal cache with one replica gets 1.6 and 2.3 times the hits of one with two.

**The choice.** The owner makes all replicas but one *spares*, and a full node sheds those first, unless they are young or being read.

**The figure.** `chat`, with its kills, gets 1.34 times the hits of an ideal two-replica LRU on the synthetic trace, and 1.69 times on the agents'. The
targets are 1.3 and 1.8. The price is that a node that dies takes 5-6% of the objects of a 16-node pool with it.

## Who decides

A node that asked before each shed would put a round trip, and the owner's failures, in the way of every write to a full pool. So the owner decides
beforehand, at the cost of one more order for each put. The confirmation that a replica is published doubles as the keeper's promise. The node now [asks the keeper](asking-the-keeper.md) as well.

A mark lasts only as long as the stream on which it was given. That made takeovers simple: an inventory always says "I keep all of these", nothing about
spares is in the standby or the inventories, and a node that cannot be told of its keeper's death stops shedding by itself. A new owner marks them again.

The writer's node is preferred as the keeper, since that is what makes routing pay. We first balanced keepers only by counting them. With a lone writer, a
node then evicted a replica that was no spare when the pool was 70% full, in 7 seeds of 8. While a pool fills, nodes are now compared by the bytes that they cannot shed.

## How long a spare is young

In the [model](what-to-keep.md), at memory of 8%:

| A spare is kept while its node takes in | Synthetic: hits | Agents: hits | Agents: share of hits with one copy |
| --- | --- | --- | --- |
| No shedding | 0.130 | 0.252 | 0.19 |
| 0.4 of its memory | 0.176 | 0.379 | 0.64 |
| 0.2 | 0.190 | 0.450 | 0.82 |
| 0.1 | 0.196 | 0.477 | 0.91 |
| 0.05 | 0.199 | 0.491 | 0.94 |
| **0.1, or as long as reads still come, if the oldest third is never read** | 0.189 | 0.472 | 0.88 |

The last costs 1-4% of the hits. It is there for loads like `kestrel` and `failover`, which read only the newer half of the pool, and so would gain nothing from
shedding and lose reads whenever a node died. Two earlier forms of it compared a read's age with the node's memory, not with the age of its oldest object, and cost the agents 5% and 9%.

## Both sides, on real pools

`chat`, one run each on a quiet machine, before the read path was rewritten, and with saves of one object at a time (`bench/results/chat-800579d.jsonl`):

| | `hit_vs_lru` | `local_share` | `p99_over_aim` | After the node's kill | After the meta server's | Lost with the node |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic, no kills | 1.37 | 0.07 | 1.32 | | | |
| Synthetic | 1.34 | 0.07 | 1.77 | 0.49 | 4.58 | 6.4% |
| Synthetic, routed | 1.38 | 0.88 | 1.30 | 0.39 | 2.94 | 5.7% |
| Agents | 1.69 | 0.08 | 11.7 | 33.4 | 0.89 | 5.1% |

With the new read path and three puts at a time, there is one quiet run (`bench/results/chat-5569bd7.jsonl`). It is of the agents' trace with `--node-bytes 24MB`, so it lasts
96 s, and the kills and the longest prompts weigh nearly twice as much. `hit_vs_lru` was 1.58, and `p99_over_aim` 1.88 (2.30 and 1.31 after the kills), with no failure.

**`chat --no-shedding` has no usable run yet,** so the model's first row above is the only figure for that side. The one pair of runs shared its machine with other work, at a load of 50 to 100 on 32
cores. Both collapsed: a quarter to a third of the requests failed, and over 20,000 calls were late. `chat` needs about 13 cores, and nothing holds its saves back.

The other scenarios, one run each on a busy machine (`bench/results/shedding-5569bd7.jsonl`):

| | Shedding | Not |
| --- | --- | --- |
| `kestrel --hosts 24 --seconds 30 --node-bytes 100000000`: failures, misses, p99 | 0, 0, 18.2 ms | 0, 0, 19.3 ms |
| `kestrel --hosts 24 --warm-up 20 --seconds 20 --node-bytes 20000000`, which turns over several times | **7 of 40,083**, 2, 19.3 ms | 0, 44, 19.7 ms |
| `failover`: failures, p99, `affected_p99_ms`, `repair_s`. "Not" is `1b230a6` | **3**, 30.6, 46, 15.9 | 0, 30.0, 53, 15.5 |
| `churn` on the synthetic trace, and on Zipf keys: `hit_vs_lru`. "Not" is [the old policy's](eviction.md) | 1.41, 1.21 | 1.11, 1.14 |

The 7 were last copies on the killed node. `failover`'s 3 were timeouts just after a meta server was paused or cut off, and none followed a node's fault. That is how
its [known failed read](failing-fast.md) looks, but we did not trace them.

## What was missed, and why

- **The agents' hits.** The model, in which nothing takes time, gets 1.9. The trace is played 42 times faster than it was recorded, so a next turn comes after 0.6 s, while
  a put took 50 ms and a long prompt needs ten. We think that turns overtake their own saves: a fifth of the puts found their key taken. We did not separate that from the kills.
- **The waits.** The pace is set by the trace's mean, but its first half is far busier, and the aim for a request that finds little is 10 ms. We suspect lookups that queue
  behind bulk on full links, and have not shown it.
- **After a takeover,** a key whose object is evicted cannot be put again for about 11 s, since an unheard node or an old lease may still have it. In a pool that turns over in a second,
  that blocked 1,200 saves.
- **Saving every object of a prompt at once** was tried, to get ahead of the next turn. On a busy machine, with 8 hosts at twice the pace, the pool collapsed: 2,672 of 92,478 puts were stored.
  `chat` puts three at a time.

```sh
rangewell-bench chat --trace FILE [--routed] [--no-shedding] [--no-faults]
```
