# Performance before the final runs

This is `docs/performance.md` as it stood before [the final runs](final-figures.md). Its figures come from many commits, and some of its targets have since changed.

What was measured, beside each target. [benchmarks.md](../docs/benchmarks.md) describes the scenarios and fields. Two virtual machines were used, each with
32 cores on a shared host:

- **AMD** (EPYC) ran `kestrel` at `bd2c06d` in turns with the tag `baseline` and with `fd47aae`, three times each. Every run is shown.
- **Intel** ran `fleet` and `failover` at `bd2c06d`, and the other scenarios once at `eaf8f5d`, most of them shortened as in [the commands](#the-commands). `mixed` and `churn` ran at `4aa706f`, beside other work.

The commits after `eaf8f5d` chiefly change [relays](copies-beside-readers.md). None of these runs gave a wrong answer, but several that were short of processors gave late ones.

**Except for [the metadata](#the-metadata), every figure on this page is from `d553a18` or earlier,** when each put also wrote to etcd. [What the later fixes cost](costs-of-the-fixes.md) was measured apart. Nothing has been shown on 600 machines, and
the run with faults on 192 [failed](earlier-scaling.md#faults).

## The targets

This table is from before the [scheduler](#distance-sick-nodes-and-shortage), whose section has newer figures for `crowd`, `mixed` and `overload`.

| Scenario | Target | Measured | |
| --- | --- | --- | --- |
| `kestrel` (AMD) | p99 at most 50 ms | 16.9 (worst of six runs 17.0) | met |
| | The same in the 10 s after a kill | 17.0 (17.1) | met |
| | Under 0.1% fail; `byte_hit_rate` at least 0.99 | none; 1.000 | met |
| `kestrel --all-prefixes` | At every size, p99 within 5 ms + 5 idle transfers | 0.6-0.8× that above 64 KiB, 1.1-2.6× up to it; overall p99 36 ms | **missed for small reads** |
| `fleet` | p99 at most 50 ms, under 0.1% fail, none late | Intel: 18 and 12 ms; at most 0.005%; none late; but 374 ms and more in a slow spell. AMD: 266 to 281 ms. See [scaling.md](earlier-scaling.md#the-whole-fleet-on-32-cores) | met on Intel without slack, **missed on AMD** |
| | `byte_hit_rate` at least 0.99; at most 0.85 lookups a read | Intel: 1.000; 0.76. AMD: 0.47-0.60; about 1 | the same |
| `crowd` | The last of 400 within 4 idle reads, and none fails | 2.9 (worst round 3.3); none | met |
| | Bystanders' p99 grows at most 5× | 2.3 (earlier builds gave 3.5 and 6.0) | met |
| `failover` | No read fails | 1 | **missed** |
| | Affected reads have a p99 of at most 50 ms | 47 ms | met |
| | Puts are out for at most 3 s | 3.2 s | **missed** |
| | Replicas are rebuilt within 15 s | 14.3 s (earlier builds gave 14.9 and 15.3) | met, barely |
| `mixed` | Small reads' p99 grows at most 5× beside bulk | 5.8 (3.4 ms against 0.59) | **missed** |
| `churn` | Hit rate 0.97× an ideal LRU's; memory use 0.93 | 1.08×; 0.957 | met |
| `full` | Reads/s at least 0.9× the floor's; CPU per GB at most 1.15× | 1.26×; 0.83× | met |
| | Bytes per CPU-second 1.8× Redis's, 1.2× Mooncake's | 2.01× (1.73× on AMD, at `5238895`); 1.84× | met |
| | `wire_ratio` at most 1.01; Python reaches 0.9× C++ | 1.002; 1.01× | met |
| `storm` | Reads/s at least 0.8× the floor's; p99 at most 1.5× | 1.07×; 0.98× | met |
| | Bytes per CPU-second 1.8× Redis's, 4× Mooncake's | 1.96×; 7.8× | met |
| | At most 1.1 requests a read | 1.00 | met |
| `single` | p50 at most 0.5× the floor's | 0.40× (3.7 ms against 9.2) | met |
| `overload` | Goodput at least 0.9 of the best; memory stays flat | 0.93 (0.87 to 0.90 in other runs); 2,588 MiB throughout | met, barely |
| | Busy refusals within 10 ms at p99 | 32 ms | **missed** |
| `write` | 0.8× sending the bytes twice | 0.79× (14.6 GB/s against 18.5), within its memory | **missed, barely** |
| `lookups` | Four servers give 3.2× one | 3.22 (earlier builds gave 3.12 and 3.38) | met, barely |
| | 100,000 a core-second | 132,300 with one server; 111,000 with four | met |

That tokens and metrics cost at most 2% has not been shown: the machines' noise is larger.

Reads from [disks](../docs/benchmarks.md#disk) have not been shown to meet their targets. [The journal](disk-speed.md) has the trials, which ran on a virtual drive.
[Listing and clearing](../docs/managing.md#how-long-they-take) have their figures on their own page.

## Peak load and overload

These ran once each on 32 AMD cores, at `986d80af` unless another commit is named. [Where the peak goes](where-the-peak-goes.md) and [reads first](reads-first.md) have every run.

| Command | Target | Measured | |
| --- | --- | --- | --- |
| `kestrel --seconds 12` | p99 at most 17 ms, after the kill too | 21.2 and 23.3. No read failed | **missed** |
| `kestrel --hosts 60 --rate 12000 --seconds 24` | p99 at most 45 ms, and 50 after the kill; under 0.01% fail | 53.0 and 61.1; 0.03% | **missed** |
| `rack --seconds 40`, at `574b19c` | Under 0.05% of survivors' reads fail | 0.02% | met at this length |
| | p99 at most 100 ms in every second | 150 | **missed** |
| `overload --puts` | Goodput of 0.9 at 1, 2 and 4 times the capacity | 0.99, 0.97 and 0.82 | **missed** |
| | Puts' share at least 0.5 | 0.52 | met |
| `starved --scale 0.4 --seconds 36`, with a warning | 55% served, and none late | 58%; none. One of four smaller runs had 29 late | met in this run |
| | Normal within 2 s | 3.5 | **missed** |

Full-length runs of `kestrel` and `rack` were spoiled by a host that took 18 to 46% of the processors, and failed 4 to 36% of their reads.

## The metadata

These ran at `06aa7d1`, on 32 AMD cores that ran nothing else: `upgrade` once, and the others three times. No read was wrong or late, and no run gave a warning.
[The journal](round-figures-06aa7d1.md) has every run.

| Command | Target | Measured | |
| --- | --- | --- | --- |
| `kestrel --seconds 16` | p99 at most 17 ms | 20.8, 21.7 and 31.9 | **missed** |
| | The same in the 10 s after a kill | 22.7, 22.9 and 40.8 | **missed** |
| | No read fails | 0, 0 and 2, of 160,000 each | **missed** |
| `many --objects 1000000 --rate 10000 --seconds 40` | p99 at most 50 ms in every second | 23 to 40 ms in the worst second | met at this size |
| | Under 0.01% of reads fail | None | met at this size |
| | No put fails | One, in two of the runs | **missed** |
| | Puts are out for at most 3 s | 2.6 to 2.8 s after the kill, and not after the return | met at this size |
| | 100,000 puts a second, closed loop | 40,580 to 44,820. [An earlier build](small-puts-in-batches.md) did 60,100 to 61,600, not in turns with this one | **missed** |
| | At most 1,500 bytes for each object beyond its own | 2,200 to 2,217 | **missed** |
| `many` | The same, with 5 million objects and 30,000 puts a second | Stopped after 300 s, with no result. 30 million have not been tried | **not shown** |
| `upgrade` | 99.9% of objects are kept, and under 0.5% of reads fail | 100%; none | met |
| | A full node of 32 GiB is away for at most 5 s | 0.21 s | met |

These ran once each on the same kind of machine, at a slightly earlier build with [paced repairs](wide-pools-and-paced-repairs.md#figures). `outage` and `failover` ran side by side, on 22 and 10 cores.
The results are in `bench/results/paced-repairs.jsonl`.

| Command | Target | Measured | |
| --- | --- | --- | --- |
| `outage` | Reads of objects with a live replica have a p99 of at most 50 ms, and under 0.01% fail | 15.6 ms; none of 264,367 | met |
| | Puts resume within 5 s of etcd | 0.2 s | met |
| `failover` | Affected reads have a p99 of at most 50 ms, and no read fails | 36 ms; none | met |
| | Puts are out for at most 3 s | 2.3 to 2.8 s when a meta server failed, and 4.4 s when a node was paused | **missed** |
| | Replicas are rebuilt within 15 s | 18.3 to 19.3 s | **missed** |
| `lookups`, 2 rounds of 4 s | 100,000 a core-second; four servers give 3.2× one | 96,000; 2.9 | **missed** |
| `wide --seconds 30` | A meta server takes at most 0.1 core with 2,000 nodes, and no read of a survivor fails | Stopped after 120 s, with no result | **not shown** |

The largest `wide` that finished had 600 nodes, on 12 overloaded cores, at about `3047b23`. A meta server took 0.096 core, which points to 0.25 with 2,000, and 14 of 14,165 reads of survivors failed.
[The journal](measuring-the-metadata.md) has the runs on overloaded cores, in which up to 44% of reads failed and some calls were late.

## At real size

`896ba22` and `1b230a6` ran in turns on a 32-core AMD machine, with seeds 1, 2 and 3
(`bench/results/real-size-896ba22.jsonl`, which has the main fields of each run). The floor here sends without a copy, so it
is harder than the one in the other tables. No run gave a wrong answer.

| Scenario | Target | Measured | `1b230a6` | |
| --- | --- | --- | --- | --- |
| `slice --seconds 20` | CPU per GB at most 1.2× the floor's | 1.97×, 1.76×, 1.84× | | **missed** |
| | At most 0.65× that of `1b230a6` | 0.74×, 0.58×, 0.58× (0.94, 0.89, 0.81 s/GB) | 1.27, 1.55, 1.40 | **missed** in one run |
| | p99 at most 1.25× the floor's | 0.60×, 0.52×, 0.51× (44, 41, 33 ms), and no failure | 99, 245, 142 ms; 3, 45, 8 failures | met, in short runs |
| | Median put at most 1.5× the floor's | 1.96×, 1.79×, 1.89× (123, 131, 106 ms) | 350, 472, 347 ms | **missed** |
| `slice --rate 500` | p99 at most 50 ms, and no failure | Out of processors: 32-34% failed, and 22-25% counted as late | | **missed** |
| `slice --tokens --tls` | The same | Out of processors: 9-13% failed, and one call was late | | **missed** |
| `cold --seconds 4 --rounds 1` | CPU per GB at most 1.2× the floor's | 1.83×, 1.70×, 1.59× (2.16, 1.94, 1.84 s/GB) | 2.09, 1.90, 2.25 | **missed** |
| | Redis takes 1.5× as much | 1.24×, 1.38×, 1.51× | | **missed** |
| | Mooncake takes 1.2× as much | 1.10×, 1.15×, 1.35× | | **missed** |
| `write --seconds 3 --rounds 1` | 0.8× sending the bytes twice | 0.58×, 0.57×, 0.56× | 0.57×, 0.59×, 0.57× | **missed** |
| `local --seconds 1 --rounds 1` | A read takes at most 0.65× the CPU of sockets | 0.78×, 0.70×, 0.74× | 1.00×, 1.02×, 0.98× | **missed** in these short runs |
| | A put at most 0.8× | 1.05×, 0.52×, 0.90× | 1.01×, 1.00×, 1.27× | too short to tell |

That machine moved memory slowly: on another of the same kind, `1b230a6` took 0.60 s/GB on `slice`. There, in single runs of
8 to 10 s, TLS had a p99 of 38 ms and no failure, where `1b230a6` had 250 ms and failed 1%. The floor sends puts without a copy,
which Rangewell may not do, and puts are most of `cold` and all of `write`. [journal/real-size.md](real-size.md) has
the profile, and [journal/shared-memory.md](shared-memory.md) has `local` on the faster machine (0.59× for reads and 0.64× for puts), and in longer runs on a slower one (0.75× to 0.82×, and 0.72× to 0.83×).

## Since the scheduler lost rules

These are the newest figures, and replace those of other sections where they differ. Old and new took turns on 32 AMD cores with seeds 1 to 3, and times are in ms. No answer was wrong or late.
[The journal](fewer-rules.md) has the causes that we know, and separate machines.

| Command | Figure | `1739568` | `7e194f5` | Target |
| --- | --- | --- | --- | --- |
| `kestrel --hosts 60 --rate 12000` | p99 | 51.1, 52.2, 57.4 | **54.9, 58.8, 62.3** | 50, missed |
| | The same after the kill | 55, 61, 76 | **69, 77, 89** | |
| | Median put | 177, 173, 186 | 120, 122, 128 | 0.7 times, met barely |
| | Failures, of 720,000 | 7, 0, 220 | 17, 43, 254 | |
| The same with `--priority --seconds 20`, seed 1 | p99, median put | 72, 236 | 55, 213 | 42 and 0.5 times, missed |
| `kestrel --seconds 20` | p99, as median and range | 19.9 (18.9-20.0) | **22.2** (20.6-25.4) | 1.1 times, missed |
| `mixed --seconds 15` | Small reads' p99 | 4.0, 3.9, 4.1 | **12.3, 5.0, 6.0** | 5 times 0.7, missed |
| `mixed --chains --seconds 15` | The same | 233, 208, 217 | 16, 18, 16 | The same, missed |
| | Failures | 107, 52, 86 | 0, 0, 0 | |
| | A chain's p99 | 772, 723, 821 | **1,246, 1,336, 1,520** | |
| | CPU seconds per GB | 5.0, 4.6, 6.3 | **12.1, 13.3, 12.2** | |

A node now gets 6 s to reconnect before its replicas are rebuilt. So `failover` took 18 to 19 s to repair, where `1739568` took 13 to 18, in one run each on 8 cores. **That misses its target of 15 s.**

## Distance, sick nodes and shortage

The scheduler (`53f1e85`) and `1b230a6` took turns on virtual machines of 8 cores, with fewer hosts than each scenario's default and with seed 1.
Most cells are one or two runs (`bench/results/scheduler-53f1e85.jsonl`), and none gave a wrong answer.
[journal/scheduler.md](scheduler.md) has the costs and the causes.

| Command | Target | Measured | `1b230a6` | |
| --- | --- | --- | --- | --- |
| `kestrel --hosts 16 --rate 3200` | p99 at most 50 ms | 44 to 46 ms in four runs; 54 to 68 on busier machines | 53 to 58; 78 to 173 | met when quiet |
| `zones --seconds 15` | Idle reads and puts within 1.2× of bare TCP | 1.03×, 1.04× | 1.09×, 6.88× (another machine) | met |
| | p99 at most 30 ms | 24.7; up to 30.6 on busier machines | 22 to 23 | met when quiet |
| `limp --hosts 20 --seconds 60`, with 1 and 8 clients a host | Others' p99 at most doubles | 1.56×, 2.33× | 2.68×, 2.24× | **missed** with 8 |
| | None of their reads fails | 0, 2 | 1, 0 | **missed** with 8 |
| | Long reads at most 1.3× | 1.43×, 1.53× | 1.64×, 1.43× | **missed** |
| | Puts' p99 at most doubles | 1.19×, 1.19× | 12.6×, 4.3× | met |
| `starved --scale 0.12 --seconds 24` | 55% served, none late, normal within 2 s | 47 to 100%; 10 late in one run; 0.25 s | 100%, none late, in one run | **missed** in some runs |
| `starved --scale 0.5`, at `06588ef` on 32 cores | The same | 83%, 1,345 late, 0.25 s | 88%, 10,797 late | **missed** |
| `overload` | Refusals within 10 ms; goodput 0.9 | 2 to 4 ms through `TryReadAsync`; 1.0 | 115 to 121 ms through `ReadAsync` | met |
| `mixed --seconds 15` | Small reads' p99 grows at most 5× | 4.14× | 5.27× | met |
| `crowd --hosts 80` | The last within 4 idle reads; bystanders 5× | 3.1; 4.96× | 3.0; 4.2× | met, barely |
| `crowd --read-bytes 100MB --hosts 12 --link-mbit 1000` | The same | 2.65; 3.4× | 2.33; 3.2× | met |

On a quiet machine with 32 AMD cores, the two took turns with seeds 1, 2 and 3 (`bench/results/old-against-new-53f1e85.jsonl`). Waits are in ms.
The scheduler shortens the tail at twice the usual load. It is slower in every other row, and puts pay the most.

| Command | Figure | `53f1e85` | `1b230a6` |
| --- | --- | --- | --- |
| `kestrel --seconds 20` | p99 | 18.9, 19.3, 18.3 | 18.0, 18.3, 17.5 |
| | p50 | 4.0, 3.9, 3.7 | 3.6, 3.6, 3.4 |
| | Put p50 | 48, 48, 46 | 37, 38, 36 |
| `kestrel --hosts 60 --rate 12000 --seconds 20` | p99 (target 50) | **53.4, 50.6**, 49.8 | 59.3, 57.9, 53.8 |
| | Failures, of 240,000 | 1, 0, 0 | 0, 0, 0 |
| | Put p50 | 192, 178, 184 | 125, 118, 121 |
| `storm --seconds 3 --rounds 1` | Reads/s | 23,270, 23,180, 23,970 | 24,470, 24,990, 24,730 |

`kestrel --rate 24000` on 120 hosts, and `starved` at its full size, need more processors than we had, and were not run on this commit.
Small reads in `kestrel --all-prefixes`, and `failover`'s failed reads, are still missed.

`chaos` broke no promise in 2.5 million reads, in six runs that lasted 74 minutes together, on builds from `53f1e85` to `f3336fa`. Two of them had tokens and TLS. Four more minutes on `ce6379b` broke none either.

On three separate machines, `rangewell-bench idle` timed a read of 30 MB and a put of 100 MB. Each figure is over bare TCP's time, which itself varied
twofold between runs, so a ratio below 1 is noise (`bench/results/scheduler-separate-machines.jsonl`).

| Round trips to the two holders | Read | Put | `1b230a6` |
| --- | --- | --- | --- |
| 2 and 2 ms | 0.50 | 1.45 | 1.23 and 1.89 |
| 2 and 4 ms, twice | 0.59, 1.06 | 1.38, 0.90 | 2.90 and 2.71 |
| 2 and 8 ms, twice | 1.15, 1.27 | 0.67, 0.90 | The put timed out after 20 s |
| One holder's link capped | 0.66 | 1.00 | |
| With jitter | 0.54 | 1.32 | |
| With 0.5% loss | 0.96 | 1.02 | |
| 1 and 4 ms, with packets of 1,500 bytes, twice | 1.03, 0.93 | 1.59, 1.31 | 3.5 and 24.1 |

## `chat`

These are single runs from before the scheduler (`bench/results/chat-800579d.jsonl`). [journal/shedding.md](shedding.md) has more.

| Trace | Hits over an ideal LRU with two replicas | `p99_over_aim` (target 1) | Routed: `local_share` (target 0.6) |
| --- | --- | --- | --- |
| Synthetic | 1.34 (target 1.3) | **1.77** | 0.88 |
| Agents | **1.69** (target 1.8) | **11.7** | not run |

## `kestrel`

120 full hosts at 100 Mbit/s, for 60 s: 599,919 reads a run. A holder of the hottest key is killed halfway. Waits are in ms. A failure counts as its
deadline of 250 ms, so the baseline's p99 says only that over 1% failed.

| AMD, runs 1, 2, 3 | p50 | p99 | p99.9 | p99 after the kill | Failures | Put p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 13.2, 10.0, 13.2 | 251, 250, 251 | 258, 251, 275 | 252, 250, 250 | 3.4-3.6% | 67, 52, 69 |
| `bd2c06d`, in turns with it | 3.3, 3.3, 3.2 | 17.0, 16.9, 16.8 | 24.4, 24.6, 24.7 | 17.1, 17.1, 16.9 | 0 | 37, 35, 35 |
| `fd47aae` | 3.8, 3.8, 3.7 | 18.0, 17.9, 17.9 | 26.9, 27.1, 26.9 | 17.8, 17.9, 17.8 | 0 | 38, 37, 38 |
| `bd2c06d`, in turns with it | 3.3, 3.2, 3.2 | 16.9, 16.8, 16.8 | 24.5, 24.1, 24.2 | 17.0, 16.9, 16.8 | 0 | 36, 35, 35 |
| **At 1.8 times the rate, for 20 s:** `fd47aae` | 11.7, 10.7, 10.6 | 53.6, 48.1, 48.1 | 106, 92, 91 | 55.0, 47.9, 48.6 | 0 | 100, 96, 95 |
| `bd2c06d`, in turns with it | 8.2, 7.5, 8.4 | 36.7, 34.4, 37.0 | 56, 53, 54 | 36.0, 33.0, 36.0 | 0 | 84, 80, 85 |

The machine's host was busy during the baseline's first and third runs, in which 3 and 137 calls were late. The last step is from [keeping popular bytes on their readers' hosts](copies-beside-readers.md),
and gains nothing when prefixes vary from 1% to 100%. What is left of the tail is mostly a host's own reads, meeting on its link.
On separate machines waits are longer: see [scaling.md](earlier-scaling.md).

**Small reads queue behind large ones.** Making the large ones give way halves their p99, but raises the overall p99 by a sixth, so it is
[not done](sharing-links.md#trying-for-less-than-the-links-own-queue).

With tokens and TLS, 15 s on the Intel machine had a p99 of 23 ms and no failure.

## `crowd` and `failover`

In `crowd`, one read on the idle pool takes 337 ms, and the last of 400 readers had its bytes after 910 to 1,106 ms in five rounds. Bystanders' p99 rose from
9 to 21 ms.

![Seconds until the last reader finishes, against the size of the crowd, for three designs](../docs/crowd.png)

The plot draws the table in [journal/crowds.md](crowds.md): older, single runs, from when the three designs were compared. Relays are what Rangewell uses.

`failover`'s failed read timed out. In a [traced run](failing-fast.md#why-failover-still-has-a-failed-read), every such read had asked for an object whose put was waiting for the takeover, when
nobody may say "miss". Repairs give way to reads on links that are 60% full, and a silent node takes 3 s longer to notice than a dead one.

`mixed`'s small reads were as slow in a run with no cap on the links, so they probably wait for threads that are busy with bulk, and not in a queue.

## On loopback, where processors and memory are the limit

Each system has the same 20 cores for its servers and clients, and the other 12 check every answer. Systems take turns, three times for 4 s.

| Intel | `full`: reads/s | p99 ms | CPU-s/GB | `storm`: reads/s | p99 ms | CPU-s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| Rangewell | 822 | 38 | 0.46 | 45,610 | 21 | 0.55 |
| Rangewell from Python | 833 | 36 | 0.46 | | | |
| Floor | 653 | 58 | 0.56 | 42,580 | 21 | 0.59 |
| Redis 7.0 | 265 | 374 | 0.93 | 21,690 | 77 | 1.08 |
| Mooncake 0.3.13 over TCP | 363 | 126 | 0.86 | 4,730 | 83 | 4.34 |

Against the baseline, each commit ran its own benchmark, which gives the baseline and its floor 24 cores, and `4aa706f` and its floor 20:

| AMD, runs 1, 2, 3 | Reads/s | The floor's | p99 ms | CPU-s/GB |
| --- | --- | --- | --- | --- |
| `full`, baseline | 289, 286, 292 | 350, 337, 341 | 103, 101, 104 | 1.45, 1.52, 1.50 |
| `full`, `4aa706f` | 456, 465, 508 | 308, 304, 352 | 65, 67, 60 | 0.84, 0.82, 0.76 |
| `storm`, baseline | 17,660, 17,370, 18,460 | 18,590, 19,180, 19,200 | 52, 49, 46 | 1.69, 1.72, 1.63 |
| `storm`, `4aa706f` | 22,060, 22,990, 27,420 | 16,850, 17,640, 20,190 | 35, 35, 32 | 1.14, 1.10, 0.92 |

### Wait against load

![p99 wait against reads per second, for full and storm](waits.png)

These curves are older: commit `5238895` on the AMD machine. Reads/s and p99 as readers are added, from one turn of 2 s each:

| `full`, readers | Rangewell | Baseline | Floor | Redis | Mooncake |
| --- | --- | --- | --- | --- | --- |
| 1 | 180/s, 9.0 ms | 141/s, 12 ms | 101/s, 23 ms | 31/s, 67 ms | 27/s, 50 ms |
| 2 | 317/s, 8.8 ms | 204/s, 16 ms | 144/s, 25 ms | 64/s, 66 ms | 40/s, 72 ms |
| 4 | 440/s, 14 ms | 261/s, 25 ms | 229/s, 31 ms | 103/s, 114 ms | 71/s, 77 ms |
| 8 | 438/s, 32 ms | 268/s, 54 ms | 267/s, 67 ms | 135/s, 273 ms | 122/s, 146 ms |
| 16 | 432/s, 71 ms | 256/s, 116 ms | 277/s, 133 ms | 176/s, 363 ms | 189/s, 168 ms |
| 32 | 443/s, 166 ms | 266/s, 250 ms | 294/s, 237 ms | 175/s, 1167 ms | 243/s, 227 ms |

| `storm`, readers | Rangewell | Baseline | Floor | Redis | Mooncake |
| --- | --- | --- | --- | --- | --- |
| 4 | 5,216/s, 1.4 ms | 5,988/s, 1.3 ms | 7,934/s, 1.0 ms | 4,249/s, 2.5 ms | 346/s, 17 ms |
| 16 | 16,230/s, 2.0 ms | 15,160/s, 2.2 ms | 17,110/s, 2.1 ms | 9,246/s, 6.4 ms | 1,111/s, 22 ms |
| 50 | 21,440/s, 7.3 ms | 15,490/s, 11 ms | 19,070/s, 9.3 ms | 10,950/s, 22 ms | 2,179/s, 45 ms |
| 100 | 22,450/s, 18 ms | 16,010/s, 28 ms | 18,950/s, 20 ms | 11,090/s, 54 ms | 2,502/s, 70 ms |
| 200 | 22,920/s, 36 ms | 15,750/s, 52 ms | 18,080/s, 47 ms | 11,310/s, 119 ms | 2,476/s, 163 ms |
| 400 | 22,030/s, 66 ms | 15,930/s, 103 ms | 17,650/s, 96 ms | 11,050/s, 236 ms | 1,947/s, 473 ms |

### How to read these

- **Rangewell beat the floor in these runs, and no longer does.** In these runs a node lent the socket its pages for every large read. It now
  does so [only in some pools, and with a confirmation](../docs/architecture.md#sending-without-a-copy), so expect `full`, `storm` and `single` to be slower. Loopback says nothing about network cards.
- **The lead is smaller with small servers.** With `--node-threads 1`, `5238895` got 1.28× Redis's bytes per CPU-second on `full` and 1.52× on `storm`.
- **Mooncake is built for RDMA**, and TCP is its fallback. [journal/peers.md](peers.md) has the settings that each peer was given.
- **Refusals in `overload`** are decided at once, but reported on a thread that probably waits for a core ([journal/overload.md](overload.md)).

## The commands

```sh
make bench                 # installs Redis and Mooncake; runs full, storm and single against them
cd build/bin               # the rest as root, for the network namespaces
for s in kestrel fleet crowd failover; do ./rangewell-bench $s; done
./rangewell-bench kestrel --rate 18000 --seconds 20
./rangewell-bench kestrel --all-prefixes --seconds 15
./rangewell-bench kestrel --tokens --tls --seconds 15
./rangewell-bench mixed --seconds 45
./rangewell-bench churn --trace synthetic_trace.jsonl    # from Mooncake's FAST'25 traces
./rangewell-bench full --against floor,redis,mooncake,python --seconds 4
./rangewell-bench storm --against floor,redis,mooncake --seconds 4
./rangewell-bench single --against floor --seconds 3
./rangewell-bench overload --seconds 8; ./rangewell-bench write --seconds 4; ./rangewell-bench lookups --seconds 5

curve="--against floor,redis,mooncake --seconds 2 --rounds 1 --json"
./rangewell-bench full $curve --readers 1,2,4,8,16,32 > full.json
./rangewell-bench storm $curve --readers 4,16,50,100,200,400 > storm.json
../../.venv/bin/pip install matplotlib
../../.venv/bin/python ../../bench/plot_waits.py waits.png full.json storm.json
../../.venv/bin/python ../../bench/plot_crowd.py
```

[journal/baseline.md](baseline.md) says how to run the baseline commit.
