# Sharing a link between reads and everything else

## The problem

At Kestrel's peak a link is about 45% busy, and the largest read takes 10 ms on an idle one. Yet once hot objects were
[relayed](crowds.md), `kestrel`'s p99 was still 47 ms, and even reads under 16 KB had a p99 of 26 ms. Those small reads
could only be waiting in queues that something else had filled. Puts are a quarter of the bytes, but each is up to 33 ms of link,
twice over.

## How it was measured

`rangewell-bench kestrel --hosts 40 --node-bytes 100000000 --seconds 15 --no-faults`, each variant once, on an 8-core virtual
machine of its own. By mistake, the first two batches of ten ran the same program ten times, which gave the noise for
free: p99 between 39.1 and 42.1 ms. The rows without a commit were socket options and constants changed for the trial only.

| Puts | Reads | Read p99 | Read p99.9 | Put p50 | Requests a read |
| --- | --- | --- | --- | --- | --- |
| Plain TCP | One source, at random | 39.8 | 65 | 42 | 1.00 |
| BBR | The same | 67.5 | 108 | 48 | 1.02 |
| Paced at 20 Mbit/s | The same | 36.5 | 62 | 69 | 1.00 |
| Paced at 10 Mbit/s | The same | 30.7 | 57 | 110 | 1.00 |
| 16 KB send buffer | The same | 36.5 | 63 | 47 | 1.00 |
| 8 KB send buffer | The same | 28.8 | 49 | 50 | 1.00 |
| Plain TCP | Always split over two | 32.5 | 55 | 44 | 1.77 |
| Plain TCP | A busy source says so; try the other | 35.8 | 57 | 42 | 1.21 |
| Paced at 20 Mbit/s | Nodes send with BBR | 30.2 | 51 | 75 | 1.00 |
| Paced at 20 Mbit/s | Receive window clamped to 16 KB | 38.2 | 67 | 71 | 1.00 |
| 8 KB send buffer | Always split | 23.6 | 43 | 52 | 1.77 |
| 8 KB send buffer | Split above 30 KB | 22.7 | 39 | 49 | 1.45 |
| 8 KB send buffer | Busy source says so | 24.8 | 39 | 49 | 1.14 |
| 8 KB send buffer | Both | 20.9 | 35 | 48 | 1.58 |
| `SendWindow` | Split above 4 ms of link | 20.1 | 30 | 50 | 1.35 |
| **`SendWindow`** | **Both** | **19.5** | **28** | **50** | **1.48** |

Times are in ms. A queueing model in which only the reader's own link queues gives 18 ms, so little is left.

## What we learned

**A small window beats pacing.** Pacing slows a put even on an idle link, and still takes its share of a busy one. A flow with
4 KB in flight fills an idle link, and almost stops while a read's bytes are queued ahead of it. We expected BBR to behave
like that, and it was the worst of all; we did not find out why.

**The window has to be ours.** A send buffer cannot be set above `wmem_max`, and setting it turns autotuning off for good, so it
cannot suit both 100 Mbit/s and 100 Gbit/s. So the receiver sends receipts, and the window is the link's rate times two round trips
and 250 µs. Nobody tells a process its link's rate, and measuring it took four tries:

| Try | p99 | What was wrong |
| --- | --- | --- |
| Each transfer's own least round trip | 30.8 | A transfer that starts behind a queue takes the queue for distance, and then keeps it there |
| The process's least round trip; 16 KB allowed for a burst | 30.1 | 17 KB through a token bucket in 20 µs read as 850 MB/s |
| 2 ms allowed for a burst; the best rate kept for ever | 28.5 | The benchmark fills the pool before it caps the links, and the gauge remembered that. A real link can change too |
| The best rate of the last 2-4 s, with a 5 ms probe every 2 s | 19.5 | |

**Splitting helps only reads that are long for their link**, and would double the requests of `storm`, which is limited by
processors. So the threshold is a time on the measured link, and reads from the same host are never split for this reason.

**Telling the reader that a source is busy** is worth 4 ms without the other two, and only 0.6 ms with them, which is
within the noise, for 10% more requests. It stayed because it is the only choice here that uses the source's real load.

## The reader's own link

The scenarios never have one client ask for much at once, so we tried it with workload files: 8 hosts at 100 Mbit/s, and reads of 120 KB.
It was bad. A hundred holders' answers overflowed the reader's queue, TCP fell silent after the losses, and the reader took healthy
holders for dead and asked again. Now a client asks for at most 30 ms of its link at a time, and other reads wait their turn
(`client/intake`). Old and new ran side by side, once, on a busy machine:

| Workload | Failures | p99, ms | Bytes moved per useful byte |
| --- | --- | --- | --- |
| Three bursts of 100 reads by one client, 2 s deadlines | 7 → 0 | 2,000 → 802 | 2.53 → 1.07 |
| 95 reads a second at each host, 250 ms deadlines | 537 → 23 of 4,560 | 250 → 232 | 1.17 → 1.03 |
| 300 a second, well over what the links carry | hits 3,725 → 5,375; timeouts 2,989 → 565 | | 1.87 → 1.19 |
| `kestrel` on 30 hosts | 0 → 0 | 19.4 → 19.6 | 1.06 → 1.06 |

## Beside bulk, and during repairs

`mixed`'s `small_p99_ratio` was between 90 and 190 with the first two gauges, whose windows were too large to do anything, and 12 to 30 with
the fourth. Some processes had first measured the round trip behind a queue (1.5 ms, for 25 µs), and relay pulls had four times the window
even where the link is fast. Learning the round trip from small reads as well, and multiplying only the least window, gave 5.9 in one short run.

Repairs used to rest three times as long as they worked. With a window as well, `failover`'s `repair_s` was 18 to 27 s. They now rest only
within a host, and have the relays' window.

## What it costs

- Puts take a fifth longer at the median (42 to 50 ms).
- A window is sized by the *nearest* peer's round trip. A pool that spans distant sites would send slowly to the far ones.
- Transfers within one host have no window, so `full`, `storm` and `write` are not affected, and do not measure its cost.

## Trying for less than the link's own queue

A later calculation showed that the 18 ms above assumes that a link serves reads in order. With a fifth of the reads local, a link that is *shared*
among them gives a p99 of 20.5 ms, and one that serves the oldest first gives 15.9. We measure about the first. So we tried for the second, in
[the model](how-many-relays.md#a-model-to-see-600-hosts) on 40 hosts (the first row on 120, where the same program gave 20.4):

| | p99 ms | With prefixes of 1-100%: p99 | and of reads up to 4 KiB |
| --- | --- | --- | --- |
| One read at a time on a reader's link | 21.7 | | |
| **As it is** | **19.6** | **36.1** | **16** |
| Younger reads get a window until they are the oldest (`4340552`, removed in `5490051`) | 20.8 | 36.4 | 12 |
| The best of twelve variations of that | 20.0 | 36.0 | 12 |
| Every request over 4 ms of link gets a window | 22.8 | 43.3 | 8 |
| Every request over 2 ms | 22.5 | 42.1 | 7 |
| No splitting | 22.0 | 39.6 | 13 |

Order did not help. Our guess is that the holder's link is as loaded as the reader's, so that the oldest read cannot use what the others leave it.
Ordering at both ends was not built.

The last rows but one show why small reads miss their aim: they do queue behind large ones, and windows on those halve their p99. That costs the overall
p99 a sixth, and the overall p99 is the number that matters, so small reads go on waiting.

One setting did change. A source now sends a reader elsewhere from 6 ms of delay, not 3, which gave the same p99 with 8% fewer requests.

With a round trip of 2.5 ms, a window of 1.2 round trips instead of 2 lowered the p99 from 46 to 41 ms. By our arithmetic a gauge fed by such a window sinks
to a third of an idle link's rate, so we left it.

## Ordering at both ends, and what the tail is made of

After [puts left half their bytes at home](placement.md), we built the ordering in the model after all, as trials that were not committed. A reader, a holder or both kept a clock of when
their link would be free, and began each transfer a little before then.

| 60 hosts: p99 in ms | Kestrel's load | With prefixes of 1-100%: p99 | and of reads up to 4 KiB |
| --- | --- | --- | --- |
| As it was | 18.9 | 34.4 | 16 |
| At the holder, 1 ms ahead | 18.7 | 34.5 | 17 |
| At the reader, 1 ms ahead | 19.6 | 36.0 | 26 |
| At the reader, 5 ms ahead | 18.1 | 34.5 | 23 |
| At both, 3.5 and 1 ms ahead | 18.2 | 34.5 | 24 |
| At the reader, 6 ms ahead, with short reads exempt | 18.0 | 33.5 | 13 |
| **No clock: ask for 20 ms of the link at a time, not 30** | **18.3** | **33.8** | **15** |
| The same with 16 ms | 18.3 | 33.3 | 13 |

So our guess about the holder was wrong: ordering there adds nothing. The clock gains 5% at best, and would throttle a client whose gauge reads low. The plain limit gains 2-3% in all six settings
tried, and needs no new code. 16 ms was 5% *worse* at 125 reads a second. The first version of the change also shortened a turn from 90 to 60 ms, which let a flood in before its holders counted as jammed. A
story caught that, and the 90 ms is now a constant of its own.

We then listed the slowest 1% of reads on 120 hosts. For 80% of them, other reads *by the same host* were moving over 150 KB at the same time, which is 12 ms of its link. Reads with no such company
had a p99 of 11.5 ms. Crowds and filling relays were 3% and 4% of the tail. What is left is bursts on the reader's own link, and only fewer bytes on it would help.
