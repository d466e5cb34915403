# What a full node evicts

*This choice was later undone: see [what-to-keep.md](what-to-keep.md).*

A miss costs a GPU recomputation, and real traffic writes much that is never read again. Reads skip the meta servers, so
each node chooses alone, from the reads that it served. It began with LRU. The code is `src/node/eviction_order.cc`.

**Chosen: S3-FIFO whose probation has two thirds of the memory, not the usual tenth.** It gets 5% more of a real trace's
bytes than LRU and 12% more on Zipf keys, and unlike SIEVE and the usual S3-FIFO it does not collapse when the hot set
moves.

Commit `84ea6c5` has all four policies in the real node, chosen by `RANGEWELL_TRIAL_EVICTION=lru|sieve|s3fifo|long`.
`46a2941` removes the losers, and `6840c07` fixes a flaw in the winner.

## Three loads

```sh
rangewell-bench churn --trace synthetic_trace.jsonl [--hosts 16]   # from Mooncake's FAST'25 trace release
rangewell-bench churn --zipf [--hosts 16]                          # popularity never changes; a miss is stored again
rangewell-bench kestrel --hosts 12 --node-bytes 20000000 --link-mbit 0 --warm-up 30 --seconds 30 --no-faults
```

The last is Zipf among the newest objects that fill half the pool, so the hot set moves. Its nodes are small so that the
pool turns over twice before the measuring starts. A full-size `kestrel` turns over less than half of it in a run.

Most `churn` runs were shortened by `--seconds` to 15-40 s, on a machine that was doing other work. Every run is listed.
None had a failed read or a wrong byte.

| | LRU | SIEVE | S3-FIFO, 1/10 | S3-FIFO, 2/3 | The same, as shipped |
| --- | --- | --- | --- | --- | --- |
| Trace, 4 nodes: `hit_vs_lru` | 1.044, 1.045, 1.051, 1.052, 1.059, 1.063 | 1.047, 1.064, 1.066 | 1.033, 1.045, 1.069 | 1.071, 1.108, 1.124, 1.137 | 1.079, 1.099, 1.104, 1.105, 1.107, 1.115, 1.131 |
| Their mean | 1.052 | 1.059 | 1.049 | 1.110 | **1.106** |
| Trace, 16 nodes | 1.058 | **1.131** | 1.122 | 1.065 | 1.068 |
| Zipf, 4 nodes | 1.021 | **1.245** | **1.245** | 1.149, 1.140 | 1.144 |
| Zipf, 16 nodes | 1.023 | **1.252** | 1.251 | 1.133 | 1.132 |
| Moving hot set: `byte_hit_rate` | 1.000 | 0.444 | 0.855 | 1.000 | **1.000** |

The targets are 0.97 for `hit_vs_lru` and 0.99 for `byte_hit_rate`. The ideal LRU hits 0.457 of the trace and 0.596 of
the Zipf load.

Repairs push extra objects through probation, so the winner was also tried with nodes killed. With one of 12 killed
(nodes of 40 MB) it missed none of 49,906 reads, and LRU 4. In `fleet --scale 0.05` it missed 14 of 150,405, and LRU 34.

## Why

SIEVE and S3-FIFO gain by dropping unread objects early. That suits a cache filled by misses, where an object arrives
because somebody wants it. Here it arrives because somebody computed it, and its first read may come much later. SIEVE's
hand stays among the new objects, so what was once read is kept after it has stopped mattering.

After those three the answer seemed to be LRU, the only one to meet every target. The long probation was an afterthought.
We expected it to land between LRU and S3-FIFO, which it did on Zipf keys, but on the trace with 4 nodes it beat both.

Two thirds is the only share that was tried, and it was picked knowing that `kestrel` reads from the newest half. **The
price:** an object whose first read comes between two thirds of a turnover and a whole one may be gone, where LRU might
have kept it. None of the three loads was built to show that. A pool whose popular set never changes would do 9-11% better
with SIEVE.

## What else we learned

- **Every policy beats the "ideal" LRU.** That is no merit of theirs. The ideal always pays for two replicas. In the pool
  a read touches one, the other can age out, and eviction is not repaired, so an old object often costs half as much. We
  had feared that replicas ageing apart would lose hits. It does mean that an object may be down to one copy.
- **A unit test found a flaw that no benchmark showed.** Promotion from probation cleared an object's count of uses. When a
  node first fills and all has been read, a third of it is promoted at once and one object must go: the oldest, even if it
  is the hottest. Promotion now spends one use. The hit rates did not move.
- **There is no ghost queue.** S3-FIFO remembers the keys that it dropped, and the trial had that. But these loads never
  write a key twice, so it did nothing and was not measured. Among 600 nodes, a key that is written again would return to
  a given node once in 300 times.
- **Pace may matter.** The winner's two lowest figures on the trace, 1.071 and 1.079, are its only runs at the default 60 s.
  LRU's was 1.051, so at that pace the gain is 2-3%. We did not find out why.
- **`memory_use`** (target 0.93) did not depend on the policy: 0.946-0.959 on the trace and 0.956-0.967 on Zipf keys. Three
  points are the relays' reserve. On the trace with 16 nodes it was 0.912-0.920, below the target. Those nodes have 45 MB
  and the longest request is 24 MB, so one eviction can leave much of a node empty. We left that alone, since a real
  node holds 500 of its largest objects.
