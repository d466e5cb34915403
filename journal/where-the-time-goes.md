# Where the time goes

The main job is a ranged read on 600 hosts, at 50,000 reads and 2,500 puts a second, while machines fail. This page measures it before a speed-up is chosen, and again after each big change.
[docs/benchmarks.md](../docs/benchmarks.md#where-the-time-goes) defines the phases.

## 600 hosts on 32 cores, at `63604b1b`

```sh
sudo bench/machines/time_table.py run fleet --seconds 30 --seed 81    # and with --rate 25000, and --no-faults
```

The build was `f7816245`, which adds only the marks and counts. The machine had 32 AMD EPYC cores and ran nothing else. Objects are a thousandth of their real size, and links have no cap, so **this run is about processors and coordination, and not about links.**
Six nodes and a meta server are killed 15 s into the 30. The table has seed 81, and seed 82 in brackets. That is one or two runs and not three, at half the scenario's length. The runs with faults warned that the machine or the generator was behind. [Every figure](../bench/results/time-fleet-f7816245.txt).

| | Limit | 25,000/s, no fault | 25,000/s, faults | **50,000/s, faults** |
| --- | --- | --- | --- | --- |
| **How long it took** | | | | |
| A read's p50, ms | 0.2 | 2.4 | 12 (11) | 250 (250) |
| Its p99, ms | | 18 | 252 (252) | 252 (252) |
| Failed reads | | 0 | 41% (42%) | **90% (88%)** |
| The same, in the last 10 s | | 0 | 89% (91%) | 98% (98%) |
| Wrong; late | | 0; 0 | 0; 0 | 0; 8 (0; 1) |
| Processor time for each read that was offered, µs | 210 to 240 | 930 | 1,080 (1,070) | 540 (530) |
| The same, for each hit | | 930 | 1,850 | 9,400 |
| **A hit's phases, ms: typical / slowest 1%** | | | | |
| The generator is late | | 0.41 / 0.86 | 0.57 / 2.1 | 2.4 / 2.4 |
| Admission, and the scheduler's permit | | 0.02 / 0.04 | 0.02 / 0.12 | 0.07 / 0.06 |
| Waiting for an I/O thread | | 0.28 / 1.2 | 0.41 / 1.9 | 1.7 / 1.8 |
| **Lookup** | | **0.83 / 17.6** | **1.2 / 219** | **90 / 237** |
| Connecting and sending | | 0.27 / 1.2 | 0.37 / 1.6 | 1.9 / 2.0 |
| Waiting for the node | | 0.26 / 0.42 | 0.35 / 1.3 | 0.76 / 0.80 |
| Bytes on the link | | 0.00 / 0.00 | 0.00 / 0.00 | 0.01 / 0.01 |
| Bytes wait for the I/O thread | | 0.24 / 1.2 | 0.38 / 2.4 | 2.4 / 2.4 |
| Copying and checking | | 0.07 / 0.13 | 0.08 / 1.3 | 1.4 / 1.8 |
| Reaching the caller's callback | | 0.01 / 0.03 | 0.02 / 0.05 | 0.10 / 0.20 |
| All | | 2.4 / 22.8 | 3.4 / 229 | 100 / 248 |
| Failed reads that were refused / that timed out, nearly all in a lookup | | | 83% / 17% | 90% / 10% |
| **The run's phases, s: half / 90% / the last machine** | | | | |
| Nodes are up | | 4.8 / 4.8 / 5.2 | 2.6 / 2.6 / 3.0 | 5.0 / 5.0 / 5.3 |
| The pool serves | | 8.6 | 5.7 (7.7) | 8.0 (8.3) |
| The fill | | 21.0 / 21.0 / 21.0 | 20.1 / 20.2 / 20.2 | 48.4 / 48.5 / 48.5 (19.6) |
| Hosts read well, from the load's start | | 0 / 0 / 6 | 0 / 0 / 12 | None ever |
| Hosts read well, from the faults | | | **None of 600, in 14 s** | None |
| A node's last repair, from the faults | | | 11.7 / 14.6 / not done | 10.8 / 13.3 / not done |
| **Cores, and their % in computing / the network / waking / files** | | | | |
| Clients | 3 to 7 | 7.7: 41 / 41 / 15 / 0 | 6.7: 43 / 39 / 15 / 0 | 5.5: 43 / 34 / 19 / 0 |
| Nodes | 2 to 5 | 9.0: 45 / 37 / 14 / 0 | **14.4: 62** / 24 / 12 / 0 | **16.4: 72** / 17 / 10 / 0 |
| Meta servers | 0.1 | 5.5: 41 / 52 / 5 / 0 | 5.1: 45 / 51 / 5 / 0 | 4.5: 43 / 52 / 4 / 0 |
| etcd | | 1.0: 58 / 14 / 21 / 4 | 0.8: 65 / 10 / 16 / 5 | 0.7: 68 / 9 / 13 / 5 |
| The generator, the watcher and the kernel's threads | | 3.1 | 2.7 | 3.3 |
| The machine: idle / waiting for a disk / stolen, % | | 17 / 0 / 0.4 | 8.5 / 0 / 0.3 | 2.7 / 0 / 0.2 |
| A thread's wait for a processor, each time it wakes, ms: client / node / meta | | 0.35 / 0.17 / 0.30 | 1.0 / 0.64 / 0.58 | 1.2 / 0.87 / 0.97 |
| Meta servers' messages in the median second: thousands / MB | | 165 / 24 | 179 / 25 | 200 / **275** |
| The same in the second that had most | | 174 / 24 | 255 / **287** | 238 / 122 |
| **Why the slowest 1% of hits were slow** | | | | |
| Waiting for others: the lookup was their longest phase | | 93% | 100% | 100% |
| A fault: due within 10 s of one (of all hits) | | | 71% (12%) | 10% (9%) |
| More work: their size, and their requests, over the mean | | 0.99, 1.02 | 0.98, 1.01 | 0.98, 1.01 |
| A slower machine: on the worst tenth of the hosts | | 16% | 18% | 26% |

**How the limit was counted.** A bare program ran on the same machine and layout: 600 namespaces, a process for each node, a hop from the caller's thread, one request, one gathered send, and one checksum.
At 50,000 reads a second it took 180 and 228 µs of processor time for a read. Those steps follow each other, so that is also about the least wait. With puts of one round trip it took 208 and 240 µs, or 11 of the 32 cores, and with all of today's messages 340 (`fleet --against floor`).
The cores in the limit's column are for 25,000 and 50,000 a second.

So the healthy pool is **four times its limit in processor time, and twelve times in a typical wait.** 32 cores allow 640 µs a read at the full rate.

### What it shows

1. **The lookup is the tail.** 72% of reads need one. With no fault, the slowest 1% wait 17.6 ms for it, although a meta server is busy for only 35% of the time. The wait for a node stays near 1 ms even in the collapse.
2. **The collapse feeds itself, and the nodes' time goes into it.** Control messages' bytes grow twelvefold, and the nodes' time outside the kernel goes from 4 cores to 12, while they serve a few percent of the reads. We take the one for the cause of the other, but sampled no stacks outside the kernel. No host had recovered when the run ended. At the full rate it needs no fault.
3. **Reports of uses are 45% of a healthy pool's messages:** 73,600 a second, where lookups and their answers are 39,000. That is 3.8 round trips a second between each node and each meta server. By the code, it is `ReportUsesSoon`, whose timer of 250 ms sends to every server, even those that it has nothing for.

A typical read also waits three times for a processor, which is 0.9 of its 2.4 ms. Opening and closing connections still takes 8% of the clients' time after 35 s, since there are 360,000 pairs.
On one machine a connection opens inside the call that asks for it, so its time shows as sending.

The start and the fill have no long tail: the last tenth had 1 to 2% more bytes, and ended within 0.2 s of the first half. The fill admits its puts in one order for all hosts, so that says little. One fill took 48 s and not 20, and we do not know why.
The nodes whose repairs were last had made 1.5 to 1.7 times as many as the mean.

**Not measured:** a blocked caller's waking, since the benchmark uses callbacks; and the marks' own cost, apart from this: `af5ea743` has none, and at 25,000 a second had a p99 of 20 ms with no fault, and failed 26 to 42% of its reads with the faults.

## On separate machines

### The question

Written before any machine was borrowed.

**When each host has a processor of its own, do the faults still collapse the pool, and what breaks first as the load grows?** On 32 cores all roles take their time from each other, so the collapse above may be only a shortage that no real pool has.
And the lookups' tail may be the meta servers' own, or their wait for a processor. No run on one machine can tell these apart, and the doubt is about 600 nodes talking to 16 servers, so a smaller pool cannot either.
[The last attempt](six-hundred-machines.md) had 487 hosts, and meta servers of two cores that were saturated.
