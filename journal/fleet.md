# Fitting 600 hosts onto 32 cores

## The problem

`fleet` missed every target: p99 640 ms, 80% failed. At half the rate it held until six nodes and a meta server were killed,
and on one machine it then did not recover. We suspected retries. It was two other loops, in each of which a shortage of
processors made Rangewell ask for more of them.

All figures are from single runs of 16 to 20 s on one 32-core Intel machine, with the kill halfway, so over half of each run
is the aftermath. Near saturation, runs of one program differ widely: three of one gave a p99 of 85, 90 and 118 ms.

## First, fewer messages

| At 25,000 reads/s | Cores | p99 ms | Worst second's p99 |
| --- | --- | --- | --- |
| Before | 19.9 | 32 | 118 |
| [Our own event loop](event-loop.md) | 18.6 | 23 | 90 |
| No receipt after a brief read on a quiet link | 18.5 | 42 | 132 |
| No window for a brief put, and repairs scattered | 17.9 | 6.8 | 34 |

The receipts were a fifth of a read's messages, and we expected 12% from them. We could not measure any gain, and kept the change
only because the model showed that it costs nothing on capped links.

The bad second began 1.5 s after the kill, when 4,800 repairs each found an idle node and all ran at once. They now begin at times
scattered over up to 5 s, by the number of replicas that the node had. A lost replica so waits 2.5 s longer on average.

At 50,000 a second this held a p99 of 17-29 ms until the kill. Then it rose every second, to 446 ms, with 20,000 late calls.

## The two loops

**Heat.** A node times its link by receipts. Late receipts made objects look hot, hot objects got a relay on every host, and the
relays pushed each other out and were made again. With [a limit on relays](how-many-relays.md), the same run recovered by itself:
p99 46 ms in 20 s, and 105 in the next run, of 16.

**Windows.** The median put took 35 ms at half the rate, and 100 to 400 at the full one. A window is the link's measured rate times a
round trip, but the round trip was the least ever seen, and the rate included waits for a processor. So a busy host looked like a
slow link, got smaller windows, measured a lower rate still, and ended at 4 KB: forty round trips for each replica. This is no
artefact of the benchmark. A node shares its host with serving, and on a fast link 3 ms of scheduling delay would do the same
(`SendWindow.DoesNotTakeABusyProcessorForASlowLink`).

Now the kernel stamps arriving packets, and each end says how long the bytes lay waiting. A window covers that time, and heat
leaves out the reader's part of it. We weighed asking the kernel for its own delivery rate instead, and expected the burst of a token
bucket to fool it as it had fooled [our first gauges](sharing-links.md).

| At 50,000 reads/s | Cores | p99 ms | Late calls |
| --- | --- | --- | --- |
| With the limit on relays, and fewer messages around a put | 28.8, 29.7, 28.9 | 85, 118, 90 | 0, 1, 2 |
| Waits for a processor told apart (`79ce3b3`) | 27.7, 28.0 | 38, 42 | 0, 0 |

At first a window covered the wait *plus* its usual allowance. That raised `mixed`'s ratio from 6.1 and 5.9 to 9.4 and 6.9. With the
larger of the two instead, it is 6.5 and 6.3.

"Fewer messages" are three. A standby no longer hears of each step of a put, or at once of each eviction. A client whose lookup
fails asks for the map only if the standby fails too. And a brief copy between nodes has no window.

## Allocators: a gain that we left

`malloc` and `free` were 7% of the profile. The cause seems to be the TLB, since every waking starts with it empty:

| Before the windows were mended | Cores | p99 ms |
| --- | --- | --- |
| glibc | 28.8, 29.7, 28.9 | 85, 118, 90 |
| mimalloc in the servers | 30.1, 27.8 | 144, 41 |
| The same, with huge pages | 28.5, 28.7 | 52, 50 |
| mimalloc in servers and clients | 27.5 | 33 |
| glibc with huge pages (`GLIBC_TUNABLES`), in servers and clients | 26.5 | 28 |

The best rows need the client's heap, which is its program's business and not ours. And the gain comes from 1,200 threads taking turns on
32 cores, which no real pool does. So nothing was changed.

## Four meta servers did not give four times one

`lookups` gave 2.6 to 2.9 times. The four servers used 3.1 cores between them while the clients had cores to spare: the
callers were all queued at one server. Rendezvous hashing of 256 shards gives the busiest of four about 15% more than its share. More
shards would even that out, but each costs every node a message at a takeover. Instead a joining server tries 256 seeds, and takes the
one that leaves the shares most even. The four then used 3.7 cores and gave 3.4 times one, and 3.1 in a later run.

The price is that a restarted server may not get the same shards back, and that nobody can tell an owner from addresses alone. The
benchmark had been doing that, and for one run found no read affected by a meta server's death. A `stat` now names the owner.

## It did not hold for the full run

We took the 38 and 42 ms for a pass, and they were not. The full 60 s missed every target: p99 251-256 ms in three runs on a 32-core AMD machine, and 153 ms in one on
this Intel machine. The commit before this work had 545-607 ms on the AMD one, and a million late calls where there are now a few thousand. So the work moved the limit,
and did not remove it. The mistake was to tune on short runs, and to make the long one last.

The long runs are already bad in their *first* second, where a short run has 25 ms, and then improve until the kill. So the cause is not the length itself. Two
guesses, neither tested: the generator holds a workload four times as large, and the same seed makes other objects hot. Past the limit the puts give way first, which
may be a third loop. [earlier-scaling.md](earlier-scaling.md#the-whole-fleet-on-32-cores) has the figures.

## Why the long runs differed

They did not. The next full run of the same program, on the same Intel machine, met every target: p99 30 ms, 0.006% failed, none late. It left 4 of the 32 cores idle. Confined to 22 cores, one program gave 190 and then 365 ms
within three minutes. So the machine's speed seems to vary by as much as the slack that we had, and neither guess above is needed. Past the limit there *was* a third loop, [in how we treated a slow etcd](slow-ledger.md).

What else was tried, each once, with that much noise:

| | Cores, against 27.2 | |
| --- | --- | --- |
| Link-time optimisation | 26.6 | Not kept: it slows every build |
| A short time slice for our threads (`sched_setattr`) | 27.4 | Not kept. `overload`'s refusals took 27 ms with it and 33 without |
| Of two equal holders, prefer one already connected to (`20ccf67`, removed in `3918142`) | | A client kept to one holder for good. A test of damage caught it |
| Letting a caller's thread send the request, to spare a waking | | Not built: the callbacks of other calls could run inside it |

Kept, though too small to measure singly: finer marks for [residues](partial-parts.md) in objects under 1 MiB, a write's header sent with its first bytes, and slower dialling of a meta server that has left.

Two changes were to the benchmark, and so flatter the comparison with earlier commits. It recorded outcomes in one shared array in order of time, so 60 processes each took a fault on every page, on the library's threads: faults
fell from 40,000 a second to 15,000 (`a95e4a9`). And its hosts shared the kernel's table of 720,000 connections, where a real host has its own (`d33b275`).

On the AMD machines it still does not fit. Against `9caf441`, in turns, the byte hit rate rose from 0.40 to 0.87-0.97 on one of them (`70be171`), and from 0.21-0.25 to 0.47-0.60 on a slower one (`3918142`). The p99 stayed over 120 ms.

On the Intel machine, three full runs of `eaf8f5d` gave 11.6, 14.6, 8.5 ms, on 25 cores.

## The machine's speed varies by a third

Two hours later, that Intel machine collapsed in three shortened runs, with the same code and with newer (p99 508, 448 and 374 ms). It needed 27 cores for 38,000 reads a second, where it had needed 25 for 50,000. The profile was as flat as before, with over half in the kernel and
no function of ours above 1%. Fifty minutes later four full runs met every target (12 to 18 ms). Short runs do open more connections for each read, so the machine may not be the whole difference.
