# How a put reaches its replicas

A writer that sends to each replica pushes every byte through its own link twice. In a chain it sends once, and the first
node passes the bytes on as they arrive. We expected the chain to nearly halve a put's wait on capped links.

**Chosen: the writer sends to each replica.** The chain made puts of `kestrel`'s sizes 12-23% quicker and left its reads
alone, but tripled the p99 of small reads beside bulk traffic. Reads come first.

Commit `cbfde2c` has both, with the chain turned on by `RANGEWELL_TRIAL_CHAIN=1` in the client. `2e60d81` removes it. The
figures are from that change on top of `81f3195`, before it was rebased.

## The chain that was built

`Write` named the further nodes. The first node forwarded from its arena through the same `Upload` and send window that a
client uses, and its verdict listed the nodes that had sealed the replica. The writer replaced the others. It passed 2,000
seeds of the simulator at the first try.

## Figures

On capped links both ran at the same time, as separate pools on an otherwise idle 32-core machine. Waits are in ms. No run
had a wrong byte, a late call or a failed put.

`rangewell-bench kestrel --hosts 40 --node-bytes 100000000 --seconds 15 --no-faults`, seeds 1 and 2:

| | To each replica | Chain |
| --- | --- | --- |
| Read p50 | 3.69, 3.62 | 3.44, 3.48 |
| Read p99 | 19.6, 18.6 | 19.2, 18.7 |
| Read p99.9 | 28.5, 27.4 | 30.0, 28.2 |
| Put p50 | 52.0, 49.7 | **44.0, 43.7** |
| Put p99 | 180, 199 | **153, 149** |
| Cores in clients and nodes | 3.06, 2.78 | 3.13, 2.85 |

`rangewell-bench mixed --seconds 15`, seeds 1, 2 and 3. Each run has only 51-64 puts, of 40 MB:

| | To each replica | Chain |
| --- | --- | --- |
| Small reads' p99, beside bulk | **18.4, 9.4, 9.5** | 63.4, 26.9, 31.1 |
| The same, alone | 0.58, 0.78, 0.80 | 0.57, 0.81, 0.82 |
| Bulk reads' p99 | 2816, 2099, 1676 | 1848, 1604, 2401 |
| Put p50 | 2311, 1562, 2210 | 2056, 1697, 2761 |
| Failed reads | 0, 0, 0 | 1, 0, 0 |

Both sides missed that scenario's target, a ratio of 5, at this commit.

With faults, from a workload file: 2,008 puts of 40-400 KB in 20 s on 16 hosts at 100 Mbit/s, with no reads. Two nodes
were paused and one cut off, each for 3 s, and one was killed. Put p50 was 31 to each replica and 24 by chain; p99 was 532
and 545, which is the 500 ms that a writer waits for a silent node.

`rangewell-bench write`, on loopback, for 6 s of each system per run, in the order in which they ran:

| | GB/s | Over the floor | CPU s per GB | p99 |
| --- | --- | --- | --- | --- |
| To each replica | 12.9 | 0.74 | 1.34 | 435 |
| Chain | 14.8 | 0.91 | 1.26 | 294 |
| Chain | 12.3 | 0.73 | 1.35 | 427 |
| To each replica | 14.8 | 0.86 | 1.20 | 319 |

The first pair looked like a clear win for the chain, and we began to explain it by the processor's cache. In the other
order it lost by as much. Whichever ran second won, for a reason that we did not find, so this is a tie.

## Why the wait did not halve

Every host is both a writer and a node, so a chain moves the second copy to another link that is just as busy, and the
bytes on the wire are the same (`wire_ratio` 1.06-1.07 for both). A put also gives way to reads on each link that it
crosses, and a chain goes at the pace of the slowest.

We did not find why small reads suffered. One suspect is that forwarding shares the node's link gauge with its bulk reads.
It might be curable, but the gain in puts would not pay for the rest:

- **Blame.** The writer sees only the first node. That node had to keep sending signs of life while it waited for the next,
  or the wrong one would be avoided. If the first fails, every replica starts again.
- **Withdrawal.** A replica is withdrawn when its writer's connection closes. To keep that, the first node held its onward
  connection until the writer's next request, so an idle connection tied up a second one.
- **Trust.** A node does not know the pool's members, so anyone who may write could make it connect to any address.
  Closing that needs placements signed by the owner, which we did not build.
- 190 more lines, in the client, the node and the protocol.

A chain is worth another look for writers that host no node and have a slower link than the pool's, or for more than two
replicas. Neither was measured.

## Again at real size

The figures above are for objects a thousand times too small, where a put waits for links. At real size on fast links it
waits for a processor, and a chain spares the writer half of its copying. So the same chain was put back on `1b230a6` (by
reverting `2e60d81`), with the send window turned off for both sides so that it could not decide the result.
`slice --node-bytes 2000000000 --seconds 4`, seeds 1 to 3, alternately (`bench/results/slice-chain-trial.jsonl`):

| | To each replica | Chain |
| --- | --- | --- |
| Put p50, ms | 128, 114, 84 | 140, 116, 125 |
| CPU-s/GB, reads included | 0.64, 0.61, 0.64 | 0.57, 0.59, 0.65 |
| Cores in clients | 4.3, 3.4, 4.4 | 3.4, 2.7, 3.7 |
| Cores in servers | 5.2, 4.2, 5.0 | 4.9, 4.6, 5.9 |
| Read p99, ms | 26, 26, 27 | 20, 24, 32 |

The runs are short, with about 50 puts each, and one on the left had a miss. They show no gain in a put's wait, and at most
a tenth of the processor time. The chain only moves the second send to the first node, whose one thread must then receive,
check and send every byte. Giving each replica a thread of the writer's halves the wait with none of a chain's troubles
([real-size.md](real-size.md)), so **the choice stands.**

Not tried: a chain that forwards without a copy, which the writer may not do. It could save one copy of every put, about 3%
of `slice`'s processor time by the profile.
