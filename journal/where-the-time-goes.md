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

### The answer

**We could have 483 hosts and not 600,** since no cluster of over 500 machines was offered. On them **the faults do not collapse the pool,** in any of six runs. They cost a burst of 3 to 6 s.
**A p99 of 50 ms could not be shown:** at peak a bare echo between hosts had one of 54 to 61 ms.

The build was `364b260d`, whose product is that of the table above. The machines were virtual, with AMD EPYC processors, and were held for 25 minutes, which was 226 core-hours with a rehearsal on nine.
A host had one core and a link of 100 Mbit/s, and made 83 reads a second, or 40,250 in all. Each of 16 meta servers had four cores, and three of those machines also had etcd.
Traffic went through tunnels on the same cores, **and what was neither Rangewell nor its generator took nearly five times as much processor time as Rangewell.** Speeds vary between runs, and processors by up to twice between machines. Each setting ran once, with seed 1.
Every figure is in the [tables](../bench/results/time-483-hosts-364b260d.txt) and the [reports](../bench/results/time-483-hosts-364b260d.jsonl).

| | Limit | No fault, 30 s | Five nodes and a meta server killed, 50 s | The same paused for good, 40 s |
| --- | --- | --- | --- | --- |
| **Steal, %:** the median host / the worst; the median meta server / the worst | | 10 / 64; 12 / 40 | 10 / 70; 16 / 50 | 10 / 64; 7 / 53 |
| **How long it took** | | | | |
| A read's p50, ms | 6.5 idle, 11 loaded | 20 | 22 | 21 |
| Its p99 | 54 to 61 | 250 | 250 | 250 |
| p50 / p99 on the 88 to 100 hosts with under 5% steal | 10 / 46 to 49 | 17 / 104 | 18 / 124 | 17 / 122 |
| Failed reads: all hosts; those hosts | | 2.0%; 0.02% | 2.1%; 0.3% | 2.1%; 0.15% |
| Wrong; late | | 0; 42 | 0; 87 | 0; 69 |
| **A hit's phases, ms: typical / slowest 1%** | | | | |
| The generator is late | | 0.58 / 6.4 | 0.62 / 5.1 | 0.64 / 5.4 |
| Admission, and the scheduler's permit | | 0.06 / 0.4 | 0.07 / 0.3 | 0.07 / 0.5 |
| Waiting for an I/O thread | | 0.23 / 4.8 | 0.24 / 3.9 | 0.24 / 3.7 |
| **Lookup** | 0 | **5.3 / 76** | **6.3 / 89** | **5.4 / 77** |
| Sending | | 0.29 / 1.6 | 0.30 / 1.4 | 0.31 / 1.6 |
| Connecting | 0 | 0.40 / 10 | 0.43 / 8.9 | 0.46 / 11 |
| **Waiting for the node** | 7.6 | **8.1 / 38** | **8.4 / 40** | **8.3 / 49** |
| Bytes on the link | 3.7 | 3.4 / 13 | 3.6 / 12 | 3.6 / 16 |
| Bytes wait for the I/O thread | | 0.79 / 7.0 | 0.82 / 5.6 | 0.81 / 6.1 |
| Copying and checking | | 0.42 / 2.7 | 0.44 / 2.3 | 0.42 / 2.3 |
| Reaching the caller's callback | | 0.06 / 0.3 | 0.07 / 0.2 | 0.07 / 0.3 |
| All | | 19.7 / 161 | 21.2 / 168 | 20.3 / 172 |
| **The run's phases, s: half / 90% / the last machine** | | | | |
| A node is ready, from its launch | | 0.2 / 1.1 / 2.1 | 0.2 / 0.6 / 1.5 | 0.1 / 0.4 / 1.1 |
| A meta server is, with nodes starting for 11 s of that | | 12 / 16 / 17 | 12 / 14 / 14 | 12 / 15 / 16 |
| The fill, which is spread over 20 s (from the three such runs that lost no share) | 20 | 20.1 / 20.2 / 20.1 to 24.2 | | |
| Lookups' p99 is over 100 ms, on hosts with little steal, from the fault | | | 0 to 6 | 0 to 5 |
| A node's last repair, from the fault | | | 9.3 / 10.5 / 12.6 | 17.3 / 17.8 / 18.4 |
| **Cores, and their % in computing / the network / waking / files** | | | | |
| Clients | | 21: 56 / 25 / 11 / 0 | 22: 56 / 25 / 11 / 0 | 22: 56 / 26 / 10 / 0 |
| Nodes | | 22: 58 / 25 / 9 / 0 | 23: 58 / 25 / 10 / 0 | 23: 59 / 25 / 10 / 0 |
| Meta servers | | 5.8: 58 / 26 / 12 / 0 | 6.0: 59 / 25 / 12 / 0 | 6.0: 60 / 25 / 10 / 0 |
| etcd | | 0.8: 59 / 11 / 21 / 5 | 0.8: 58 / 10 / 22 / 6 | 0.8: 59 / 10 / 21 / 5 |
| The generator; all else, which we take to be mostly the tunnels | | 13; 238 | 13; 240 | 13; 241 |
| The median host: idle / waiting for a disk, % | | 34 / 0 | 33 / 0 | 32 / 0 |
| Meta servers' messages, thousands / MB: the median second; that with most | | 225 / 46; 244 / 49 | 227 / 42; **385 / 257** | 227 / 52; **417 / 218** |
| **Why the slowest 1% of hits were slow** | | | | |
| Waiting for others: their longest phase was the lookup; the node | | 64%; 21% | 68%; 21% | 57%; 29% |
| They opened a connection (of all hits) | | 48% (14%) | 45% (13%) | 50% (14%) |
| A fault: due within 10 s of one (of all hits) | | | 45% (20%) | 42% (25%) |
| More work: their size, and their requests, over the mean | | 1.3, 1.6 | 1.2, 1.5 | 1.3, 1.8 |
| A slower machine: on the worst tenth of the hosts | | 43% | 33% | 35% |
| **Why reads failed:** refused as busy; on hosts with 20% steal or more, which were a sixth or so | | 97%; 80% | 85%; 66% | 92%; 71% |

**The limit** is one round trip, and 46 KB at 100 Mbit/s, which take 3.7 ms. A bare echo's median was 2.8 ms in the run that left them most time, and 7.6 at peak. So a typical read took twice the loaded limit, and most of the excess is the lookup's own round trip.
The hosts' recovery could not be timed at peak, since most of them had bad seconds with no fault. With small objects it could: half read well 3 s after the kills.
In each of these three runs one generator's set-up ran past the start, so the figures are for 482 hosts.

### Pushing it

| Run | Reads/s a host | Steal: median host | p50, p99, ms | The same with under 5% steal | Failed | What broke first |
| --- | --- | --- | --- | --- | --- | --- |
| Half the load, with the kills | 40 | 7% | 14, 131 | 12, 74 | 0.47% | Stolen hosts refuse reads. After the kills the others' p99 goes from 55 to 178 ms |
| 1.5 times the load | 125 | 16% | 37, 250 | 28, 152 | 6.4% | The hosts' processors: 20% idle, and an echo's p99 is 79 ms. Waiting for the node passes the lookup |
| Four times the objects, a tenth the size, with the kills | 83 | 6% | 6.6, 85 | 5.8, 39 | 0.54% | Only stolen hosts. The kills take the others' p99 from 30 to 73 ms for 3 s |
| Objects of that size at 2.4 times the load, with the kills | 200 | 8% | 13, 250 | 9.3, 137 | 5.5% | **The takeover.** For 4 s, 10 to 12% of reads fail, against 3 to 4% before, and lookups' p99 is the deadline. The busiest meta server's thread is 85% busy, from 57% |
| A tenth of the nodes and a meta server die, and return after 15 s | 40 | 5% | 14, 158 | 12, 92 | 0.69% | Both the deaths and the return make a burst, of 344 and 280 MB/s. The p99 goes from 54 to 230 and 179 ms. Repairs had not ended at the return |
| Keys by Zipf's law with exponent 1.3 | 40 | 4% | 0.7, 48 | 0.6, 34 | 0.03% | Nothing. We expected it to be harder, but 70% of the bytes came from the reader's own host |
| The same with a quarter of the objects, so the hottest change every 20 s | 40 | 6% | 4.8, 83 | 2.7, 47 | 0.20% | Single seconds have a p99 of 135 to 218 ms, probably as a hot object is replaced |

### What it shows

1. **The collapse on 32 cores seems to need shared processors, but its cause is here too.** Two seconds after a meta server dies, the others' messages grow from 32 to 257 MB a second, with 66,000 heartbeats and 52,000 reports of shards. Lookups wait behind that, and it grows with the load until they time out.
2. **The lookup is the tail here too,** and a quarter of the typical wait. 70% of reads make one. At peak its p99 is 79 ms from hosts whose echoes have 49. A meta server's thread is only 31 to 50% busy, but some of their machines lose 40 to 50% to steal, and each owns a sixteenth of all keys. We did not split lookups by server, so that cause is a guess.
3. **A host that loses a fifth of its processor refuses 8% of its reads,** and those hosts make most of the failures.
4. **A new object that is at once the hottest can be unreadable for 6 s.** In the run with the kills, one was asked for 700 times a second, which is 210 Mbit/s from two holders. From 33 to 38 s of the run, 3,418 of its 3,909 reads timed out, and seven of eight that we looked at had reconnected and asked again. Then relays took over.
   Its put took 3.2 s. The holders' machines had almost no idle time, and lost about a quarter to steal. At first we blamed the repairs, which ran in the same seconds. It happened once, and the last run above did not make it so bad.
5. **Reports of uses are 57,000 to 62,000 messages a second at every load,** so they follow the pairs of nodes and servers, and not the reads.

**The checker failed every run.** No read got a wrong byte or a forbidden miss, in 12 million. But 715 calls were late, 17 to 140 in a run. We did not trace them, and the machines did stall.
The run at 2.4 times the load also had four breaches of `kept`: a node shed a last replica 0.1 to 20 ms before another logged its repair.
The clocks had been set 14 minutes earlier. Going by the puts that each of those pairs both stored, the second node's clock was by then 25 ms or more ahead, so the repair did come first. That rule of the checker takes no notice of `--skew-ms`, and we left it so.

### Repeating it

[bench/machines/](../bench/machines/README.md) has the parts. Each machine ran one script, which followed a timetable by the clock, so that no fault waited for a command to arrive.

1. Set all clocks by one machine's, and again before each run.
2. For each run, start a new pool, with the nodes spread over 10 s, and `watch.py --every 2 --profile 49` on every machine. Its echoes go to all hosts in turn.
3. On each host run `kestrel --phases` with its share, a fill of 20 s, and 10 s of warm-up. The pushes add `--rate`, `--zipf`, or `--smallest-object 4KB` with smaller nodes. A generator needs 1 GB, and 2 GB for six million calls.
4. Each victim's script sends its server SIGKILL or SIGSTOP, and notes the time for `--faults`. Each meta server's reads `/metrics/messages` once a second.
5. Send the records and logs to one machine of eight cores. While the next run goes on, it runs `rangewell-bench merge --json` and `time_table.py show`.

## What stands in the way

| Obstacle | The measurement |
| --- | --- |
| What the pool does about one dead meta server | 250 to 290 MB of messages a second, on one machine and on 499. On 32 cores it never ends |
| A lookup before most reads, at a server that also does that work | The longest phase in 93 to 100% of the slowest hits on one machine, and in 57 to 68% on many |
| The cost of a read | 930 µs, against a limit of 210 to 240, where 32 cores allow 640 |
| The machines that we can borrow | At most 500, on which a bare echo's p99 at peak is over the target |

## 600 hosts on 32 cores, with one view

```sh
sudo bench/machines/time_table.py run fleet --rate 25000 --seconds 30 --seed 81    # and 82 and 83
```

The two builds ran in turns on 32 quiet AMD EPYC cores. The later has [one view](membership.md), the new admission and budgets, and the leaner read, and its benchmark takes a refusal on the caller's thread. Each cell has the three seeds.
The earlier did worse than in the first table: with seeds 82 and 83 it collapsed before the faults, and each of its runs had a warning. No read was wrong or late in either.

| | `f7816245` | `9426256b` |
| --- | --- | --- |
| Failed reads | 46%, 63%, 79% | **0.48%, 0.74%, 0.51%** |
| Failed puts | 40%, 59%, 80% | 0, 2 and 0, of 37,000 |
| A read's p50, ms | 64, 250, 250 | 2.3, 1.9, 1.9 |
| Its p99, ms | 252, 252, 252 | 121, 162, 124 |
| Seconds whose p99 was over 50 ms, of 30 | 23, 27, 30 | 5, 3, 3 |
| 90% of the hosts read well, from the faults, s | Never | 5, 5, 5 |
| The pool serves, s | 8.8, 8.7, 8.3 | 6.5, 6.4, 6.6 |
| A typical hit's lookup, ms | 3.6, 5.1, 74 | 0.82, 0.68, 0.65 |
| The lookup of the slowest 1%, ms | 210, 236, 240 | 124, 131, 122 |
| Cores: clients | 7.8, 6.8, 5.4 | 8.0, 7.9, 7.7 |
| Nodes | 14.5, 15.9, 16.7 | 9.2, 8.9, 8.8 |
| Meta servers | 5.2, 5.2, 5.1 | 4.9, 4.8, 4.7 |
| etcd | 0.85, 0.76, 0.76 | 0.94, 0.96, 0.96 |
| The machine is idle, % | 5, 5, 4 | 17, 19, 20 |
| Meta servers' messages in the median second, thousands | 175, 200, 203 | 115, 114, 114 |
| Their most MB in a second | 298, 318, 304 | 90, 90, 102 |

**The collapse is gone, but the target of 0.01% and 50 ms in every second is missed.** No read failed before the faults. Over 99% of the failures came in the three seconds that began with the takeover, 2 s after the kills, and all of the slowest 1% came after the faults.
In the takeover's first second the servers sent 7,000 to 10,200 maps, which were 34 to 50 MB, and 12 to 29 MB of lookups to the nodes. So the takeover is the bottleneck now: see [the next steps](membership.md#where-it-stands). The full rate was not run again.

## 600 hosts on 32 cores, with a cheap takeover

The command is the same. The later build has [the cheap takeover](cheap-takeovers.md), [resting streams](a-quiet-pool.md), [the servers' turns](the-lookups-tail.md) and [cheaper puts](cheap-puts.md), which were not timed apart here.
The builds ran in turns on 32 quiet AMD EPYC cores, whose host held processors back for 1 to 4 s a run. No run had a warning, a wrong read, a late call, a failed put or a broken promise. [The figures](../bench/results/time-fleet-614e61ac.txt).

| Seeds 81, 82 and 83 | `1a4e36f1` | `614e61ac` |
| --- | --- | --- |
| Failed reads | 0.085%, 0.089%, 0.21% | **0.0032%, 0.0081%, 0.0024%** |
| Those of survivors, of 750,000 | 564, 640, 1,537 | **0, 0, 0** |
| A read's p50, ms | 1.6, 1.4, 1.6 | 1.2, 1.2, 1.1 |
| Its p99, ms | 67, 52, 74 | **10.2, 8.9, 9.3** |
| The worst second's p99, ms | 250, 250, 250 | **28, 22, 25** |
| Seconds whose p99 was over 50 ms, of 30 | 3, 3, 2 | 0, 0, 0 |
| Each second's p99 before the kills, but for the first, ms | 7 to 12 | 5 to 8 |
| A put's p99, ms | 482, 406, 532 | 91, 62, 79 |
| 90% of the hosts read well, from the faults, s | 4, 4, 4 | 0, 0, 0 |
| The pool serves, s | 6.4, 6.4, 6.3 | 5.0, 6.6, 4.0 |
| A typical hit's lookup, ms | 0.54, 0.49, 0.57 | 0.38, 0.38, 0.35 |
| The lookup of the slowest 1%, ms | 84, 75, 89 | 9.5, 7.9, 8.7 |
| Cores: clients | 7.4, 7.3, 7.5 | 7.4, 7.4, 7.3 |
| Nodes | 8.5, 8.2, 8.5 | 7.6, 7.5, 7.4 |
| Meta servers | 4.7, 4.5, 4.7 | 3.9, 3.8, 3.8 |
| etcd | 0.91, 0.93, 0.95 | 0.94, 0.94, 0.89 |
| Those four, in µs for each read | 861, 836, 863 | 792, 784, 772 |
| The machine is idle, % | 22, 24, 22 | 28, 28, 29 |
| Meta servers' messages in the median second, thousands | 115, 114, 114 | 86, 86, 86 |
| Their most MB in a second | 75, 69, 97 | 42, 41, 32 |
| Their most questions to the nodes in a second | 29,106, 26,136, 26,730 | 0, 0, 0 |
| Their most maps in a second | 5,122, 6,799, 9,812 | 1,842, 1,831, 1,788 |

**The target of 0.01% and 50 ms in every second is met, at half of `fleet`'s rate and half its length.** The 18 to 61 reads that still failed were not of survivors, and most were *unavailable*.
The takeover's second is still the worst. It has 22,000 to 23,000 more heartbeats from the servers than the median second, and 16,000 to 17,000 more reports of uses, probably because it wakes the resting streams.
The lookup is still the longest phase in 80% of the slowest hits. A read costs over three times the limit of 210 to 240 µs, and the clients' part did not fall.

`1a4e36f1` failed far fewer reads here than `9426256b` did in the table above. Those ran on different machines, so compare only within a table.

**The other loads are no slower.** These are short runs in the same turns, with no failed read.

| | `1a4e36f1` | `614e61ac` |
| --- | --- | --- |
| `kestrel --seconds 6 --warm-up 2 --no-faults`: p99, ms | 19.3, 20.6, 20.1 | 19.2, 20.3, 20.0 |
| Its CPU, s/GB | 24.1, 26.0, 26.0 | 24.1, 26.0, 26.6 |
| `storm --seconds 3 --rounds 1`: reads a second | 22,730, 21,910, 21,390 | 22,970, 22,930, 22,370 |
| Its p99, ms | 26.7, 27.3, 27.6 | 26.1, 25.8, 26.0 |

### The full rate, and the other large scenarios

These are [one run each](../bench/results/large-614e61ac.txt) of `614e61ac`. *Before* is [one run of `1a4e36f1`](timing-one-view.md#one-run-of-each-large-scenario), on another machine and with another seed, so small differences mean nothing.
None had a wrong read, a late call or a broken promise.

| | Before | Now | The host held processors back for, s |
| --- | --- | --- | --- |
| `fleet --seconds 30`: failed reads | 36% | **18%**, and the benchmark lagged | 41 |
| The lookup of its slowest 1% of hits, ms | 205 of 217 | 85 of 122 | |
| Its cores: clients; nodes; meta servers | 9.1; 11.9; 5.1 | 11.3; 11.7; 4.8 | |
| `heal`: survivors' failed reads; their worst second's p99 | 0; 18 ms | 0 of 265,512; 17 ms | 1 |
| `rack`: the same | 0; 44 ms | 5 of 478,644; 51 ms | **126**, which spoils the comparison |
| `wide --seconds 30`: the same | | 0 of 14,190; 24 ms | 2 |
| `many --objects 2000000 --seconds 20`: failed reads; puts | 42%; 47%, in 40 s | 51%; 52% | 30 |
| Its fill, in puts a second | 29,830 | 30,590 | |

**32 cores still cannot carry the full rate.** They were 1.5% idle, and the first seconds failed as many reads as the takeover's. Another 13% of reads were fair misses, and 14% of puts were refused. Six reads missed unfairly by the benchmark's count, and one in `many`. The checker allowed them, and we did not trace them.
`wide`'s 2,000 nodes served 12.7 s after the first was launched, and 3.0 s after the last. It was 14.0 s before the servers spoke to only 8 nodes a millisecond.

## The full rate on 32 cores, at `5df2003c`

This is one run of `time_table.py run fleet --seed 1`, at its full length on a quiet host. Of 3.0 million reads 8.2% failed, nearly all as *busy*, and none was wrong or late. The p50 was 21 ms, and the machine was 2.2% idle.

| Phase, mean ms | Typical hits | All hits | The slowest 1% | Failed reads |
| --- | --- | --- | --- | --- |
| `generator` | 2.92 | 2.88 | 6 | 3.28 |
| `admission` | 0.026 | 0.027 | 0.058 | 0.031 |
| `thread` | 4.03 | 4.21 | 12.4 | 0.004 |
| `lookup` | 7.14 | 11.2 | 71.2 | 0.19 |
| `turn` | 0.021 | 0.023 | 0.056 | 0 |
| `sending` | 1.42 | 1.36 | 2.56 | 0 |
| `node` | 1.01 | 0.853 | 1.34 | 0.001 |
| `unnoticed` | 2.45 | 2.86 | 10.1 | 0 |
| `checking` | 0.205 | 0.392 | 5.61 | 0 |
| `returning` | 0.051 | 0.051 | 0.13 | 0 |
| The whole wait | 19.3 | 23.8 | 109 | 3.51 |

| Role | Cores | µs for each read offered | ms queued for a turn | Computing, % | Network, % | Waking, % |
| --- | --- | --- | --- | --- | --- | --- |
| Clients | 10.5 | 211 | 3.1 | 45 | 36 | 11 |
| Nodes | 12.2 | 244 | 0.29 | 48 | 31 | 15 |
| Meta servers | 4.52 | 90.5 | 0.85 | 44 | 51 | 4 |
| etcd | 0.64 | 12.8 | 1.2 | 64 | 11 | 16 |
| The generator | 2.32 | 46.4 | 1.9 | 65 | 1 | 26 |

**Processors are the limit.** The pool takes 558 µs for each read offered, where the bare program took 241 in `fleet --scale 0.1`, and 24 cores allow 480. Over half of the clients', nodes' and meta servers' time is in the kernel.
The lookup is the longest phase in 87% of the slowest hits. The meta servers handle 148,000 messages in the median second, and 163,000 at most. So the faults add little to them.
