# Measuring the metadata without records

The ledger had lost its record for each key, and nothing had measured the result. Every run here was on a few cores of a 32-core Intel virtual
machine whose other cores were busy with builds and tests, at a load of 60 to 230. At the worst the host also took a fifth of the time, and the sets of 3, 8 and 12 cores
were themselves shared with that work. The targets are for 32 cores.

## The scenarios

`outage`, `many` and `wide` are plans for the one replay engine. A generator of its own would have been cheaper for `many`, since the engine keeps every call in memory and has nodes
log every replica. It was not built, because only those logs tell a fair miss from a lost object. Checking 2 million objects took about 45 s.

`many` sizes its nodes by the objects' bytes alone, so that what a node wastes shows in the result. By reading, 16 nodes need 40 GiB each to hold its 5 million objects twice: a node has at most 262,144 pages until 16 GiB.
`--empty` exists to load the metadata all the same. A read of an empty object asks no node, so those runs say nothing of how fast nodes answer meanwhile.

The replay's set-up kept 256 puts under way on 16 nodes. It now keeps up to 2,048 if it has millions to make. The gain was not measured.

## Every run, in order

| Run | Cores | Result |
| --- | --- | --- |
| `idle.py --nodes 600`, beside a build | 4 | Not serving after 60 s |
| `up` with 600 nodes and 16 meta servers | 4 | Not serving after 25 s. Nodes took 57% of the cores and meta servers 27%. Beats to etcd timed out, and shards kept moving |
| The same with 100 nodes, under `perf` | 4 | A node took 0.19% of a core and a meta server 2.6%. With records they took 0.05% and 1.5%, on a quiet machine |
| `many`, 2 million empty objects, 2,000 a second | 4 | **42% of reads failed,** over 33 s, and 35 puts. Put outages of 17.6 and 18.7 s. Filled at 8,613 a second. No promise broken |
| `outage`, 60 hosts | 4 | Overloaded before the first fault. 11.6% of survivors' reads failed, puts resumed after 9.9 s, and **4 calls were late** (a sleeping thread was 87 ms late) |
| `wide --hosts 300` | 4 | Not serving after 120 s |
| `up` with 300 nodes, with records and without | 3 | Neither served within 20 s, so this does not tell whether that is new |
| `outage --hosts 20` | 4 | In docs/performance.md. Afterwards the meta servers warned that most nodes keep failing to copy replicas, though they were healthy. Not explained |
| `many_keys.py --objects 300000`, then `ledger.py` | 3 | Both were stopped at 120 s. The first had filled in 112 s |
| `many`, 2 million, with the change below | 4 | Abandoned after 450 s, 70% filled. The machine had become too slow for a comparison |
| `many --objects 200000 --rate 1000` | 4 | Overloaded before the fault. **44% of reads failed, and 6 calls were late** (the sleeper: 68 ms). Only its memory is quoted |
| `many_keys.py`, `ledger.py`, `storms.py` | 8 | In docs/scaling.md. At 2,500 puts a second, the p99 of `ledger.py` was 1.2 s |
| `wide --hosts 90`, `lookups`, `failover`, `idle.py` | 4 | In the documents. In `wide`, 7 reads of survivors failed |
| `many`, 2 million, with the change below | 8 | In docs/performance.md: 0.3% of reads failed |
| `wide --hosts 300`, and `--hosts 600` | 8, 12 | 24 and 14 reads of survivors failed. At all three sizes nearly all came 6 s after the kills, which is when repairs begin |

## What a takeover costs

In the first run of `many`, nodes took 52% of the cores in the 10 s after the kill. The profile began with `_int_malloc` (10.7%), `memmove` (5.4), `_Rb_tree_increment` (4.7) and `Store::List` (3.2).
Each of seven heirs had every node copy all its replicas' descriptions, and keep those of a few shards. Nearly all failed reads were the clients' own refusals. The first guess was that a few timeouts had shut their
admission for good. By reading, it is the rule that refuses early when processors are short.

`Store::ListFrom` now tests the shard before it copies. What that gains by itself is not known, since the later run had more cores. In its profile nodes took 28%, with `_int_malloc` at 1.2 and `_Rb_tree_increment` at 10.

These remain:

- The walk itself. Ordering a node's replicas by shard would end it.
- A server that returns takes its shards one or two at a time, and each step starts another walk. That is probably why its return hurts puts for longer than its death.
- The p99 is 20 ms with no fault, at a median of 0.3. By reading, a status request holds a meta server's thread for up to 20 ms while it counts its objects, and the benchmark makes four a second.

The results are `metadata-on-shared-cores.jsonl`, `many-3047b23.txt` and `many-keys.jsonl`, in `bench/results/`.
