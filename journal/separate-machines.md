# The pool on separate machines

Until now every figure came from one machine, with network namespaces for hosts. We wanted to know three things on
real ones: whether a crowd survives the death of its relays, whether a host sustains the same rate in a large pool as in
a small one (aim: within 10%), and whether the promises hold when machines are lost. The answers were yes, no, and not
shown. The tables are in [docs/scaling.md](../docs/scaling.md#on-separate-machines).

## Conditions

- Commit `800a28a`. Later changes to the client, such as reads taking turns on the link, were not measured.
- Virtual machines with two shared cores, capped at 100 Mbit/s each way, MTU 9000, round trips of 1-2 ms. Traffic went
  through tunnels that use the same cores. Speeds vary between runs, and processors by up to twice between machines.
  During the fault run the median machine was 46% busy and the busiest 66%.
- Each machine ran a node (`--memory 100000000 --threads 1`) and one share of the load, as in "Loading a pool that is
  already running" in [docs/benchmarks.md](../docs/benchmarks.md). Records were merged with `--skew-ms 50`.
- The three pools ran at the same time and were started afresh for each rate. Each had three meta servers and three etcd
  members, all on the same three 8-core machines.
- We planned 192 hosts for the largest. Sixteen machines had dead links or could not be given the programs, so we left
  them out and had 176. Finding that out took half of the time we had, so nothing was run twice.

## The rate per host

`kestrel --seconds 15 --hosts N --rate R*N --node-bytes 100000000`. The highest rate tried with a p99 within 50 ms was
125 reads a second on 12 hosts (we never found their limit), 83 on 48 and 60 on 176. The limit for 176 lies between 60
and 83, so it is at least a third below that for 12. At the model's own rate of 83, the 176 missed the target with 78 ms.
No run broke a promise. The generators kept up: their lag was under 0.7 ms at p99.

| At 83 reads/s per host | 12 hosts | 48 hosts | 176 hosts |
| --- | --- | --- | --- |
| p50, p99 (ms) | 7, 29 | 10, 35 | 19, 78 |
| Demand for the hottest key (Mbit/s) | 24 | 76 | 241 |
| `requests_per_read` | 1.55 | 1.72 | 2.10 |
| `wire_ratio` | 3.37 | 3.85 | 5.21 |

We did not isolate the cause. The traffic for each byte read grows by half, which would do it. Two things make a small
pool easier: its hottest key fits through one link, so that little needs relaying, and a sixth of its reads find a replica
on their own host. The hottest key alone is not the cause: at 60 reads a second the 176 had as hot a key, and a p99 of
37 ms. The next thing to look at is how much of the extra traffic is relays and repeated requests.

## The crowd

The `crowd` scenario failed twice before it read anything. The first time we started it late. The second time we found
a defect in it: its large objects are stored last, from about 5 s before the start, and take up to 3 s each on a
link that is already capped. Every generator looks them up 3 s before the start, and most gave up on a miss. This is
not fixed.

So we used a workload file, on the 48: three puts of 13.3 MB, one read alone, and two crowds in which every host reads
80 ranges of 50 KB. It had no bystanders and no background load. Four nodes, chosen beforehand by number, got `kill -9`
0.4 s into the second crowd; their clients lived. All 96 reads were right. The last reader took 790 ms in the first crowd
and 1,022 ms in the second. We did not record which readers the four were feeding, but the median rose by 166 ms.

The read that was to give the idle time happened to run on a holder and took 9 ms. The ratios of 2.4 and 3.1 therefore
use 330 ms, the faster of two such reads (330 and 347 ms) by the one generator of the 12 that survived the failed attempt.
The link alone needs 320 ms.

## Faults

`kestrel --seconds 40` at 83 reads a second on the 176. Times count from the start of its 5 s warm-up. Each fault took
up to 2.4 s to carry out.

- 12.7 s: a machine is destroyed, and its share of the record with it.
- 21.7 s: 19 machines are cut off from the rest, and healed between 29.7 and 31.1 s.
- 36.7 s: a machine with a meta server and an etcd member of each pool loses power.

The p99 of each second, in ms, where 250 is the deadline:

```
second        5   6   7   8   9  10  11  12  13  14  15  16  17  18  19  20  21  22  23  24
all hosts    84  95  82  94  87  88  86  93  91  88  86  92  86  83  84  88  89 250 250 250
never cut    86  96  82  95  86  88  84  93  92  88  85  91  87  84  84  89  89 111 250 205

second       25  26  27  28  29  30  31  32  33  34  35  36  37  38  39  40  41  42  43  44
all hosts   250 250 250 250 250 250 250 250 250 176 205 250 250 250 250 250 250 250 250 250
never cut   177 140 118 114 107  97 109  97  79  85  86  83  65 120 123  76  76  69  65  62
```

Of 581,052 reads, 15,843 failed, nine in ten of them on the machines that were cut off, and 731 of 29,097 puts timed
out. There were 7,693 misses, nearly all of keys with no acknowledged put in the record. No byte was wrong and no call late.

**The heal was incomplete**, which we had not planned. More than a minute later the network's own monitor still reported
one of the 19 as unreachable from nearly everywhere, and all 19 as unable to reach some thirty others, among them the
machine of one meta server. So this run does not show how quickly a pool recovers from a cut.

The two smaller pools suffered only the power loss. On 48 hosts, 27 of 159,491 reads failed and the worst second had a
p99 of 55 ms; on 12, 2 of 39,689 and 48 ms. No put failed, and the checker passed both.

### The checker failed the large run

Ten reads broke `kept`: they missed an acknowledged object that a later read found.

| Object | Timed out | Read | Missed from | Then read once, by a client that had asked for it at |
| --- | --- | --- | --- | --- |
| `object-60502` | During the cut | 31.1-34.6 s | 35.4 s | 36.0 s; 28.0 s |
| `object-74831` | During the cut | 31.4-33.9 s | 35.3 s | 38.1 s; 31.4 s |

Both holders of each were evidently among the 19. The misses begin 13 s after the cut, about when a meta server that had
not heard from those nodes since would give up on them, and both late hits fall within the lease of a cached placement.
If the holders never got through to the shard's owner again, as the monitor suggests, the guarantees allow this miss,
and our list of faults was wrong to say "healed". With the heals taken out of that list the checker finds nothing.

That is an explanation and not a pass. We did not keep the servers' logs, so we cannot rule out that the links were good
and the nodes were slow to reconnect. Either way it shows a limit: a holder that clients can reach, but the shard's owner
cannot, counts as gone after a lease. The run should be repeated with the logs kept and the links probed after the heal.
