# Fewer rules for moving bytes

**The problem.** [The scheduler](scheduler.md) had grown to about 80 rules, and its worst cases came from them. One light reader made a large put 2 to 5 times slower than bare TCP. A small read waited behind its own host's chain
for as long as its whole deadline. Puts slept between chunks, and a healthy holder could stay suspect.

**The choice.** We took 69 rules out of the old scheduler, one at a time, in `rangewell-model`, and wrote a new one from those that mattered. [architecture.md](../docs/architecture.md#moving-bytes) describes it.

**The figure.** In the model at peak, the p99 is unchanged (42 ms), the median put takes 0.64 times as long, and a small read beside chains has a p99 of 6 ms instead of 250. On real processes the p99 at peak is about a tenth worse than before. The scheduler went from 1,277 lines and 66 constants to 1,004 and 41.
**That is not the half that we aimed for,** and some cases are worse: see the last tables.

## Taking rules out

`58bf6fa` has a switch for each rule, and `fc98685` removes the switches. The loads are in `tests/sim/load/cases.txt`, and every run is in `bench/results/fewer-rules-model.jsonl`. Each figure here is from one seed, and a p99 at peak varies by about 2 ms between seeds.

| Rule | Without it | Now |
| --- | --- | --- |
| A long read gives way | Small reads in `mixed`: p99 3 to 31 ms | Kept, and judged by the whole call |
| A long relay fill gives way | The same: 3.0 to 5.1 | It is a read like any other |
| The background's window shrinks at a queue | The same: 3.0 to 9.4 | Kept |
| That window restarts small after a pause | p99 at peak: 46 to 55 | Kept |
| It allows more queue on a longer path | Puts across zones: 95 to 141 ms | Kept, at twice the round trip |
| The nearer source is preferred | Small reads in `noisy`: 8 to 28 | Kept |
| Equal sources share by their bytes in flight | p99 at peak: 46 to 51 | Kept |
| A node may decline a chunk once | p99 with 8 clients a host: 47 to 54 | Kept |
| The timeout follows the usual lateness | The same: 47 to 110, and 107 failures | Kept |
| A sick node is tried ever more rarely | Affected reads: 34 to 44 | Kept |
| An upload that crawls moves | Puts' p99 beside a lossy node: 375 to 539 | Kept |
| Puts avoid a suspect | Puts' p99 beside a slow node: 306 to 521 | Kept |
| A put sleeps between chunks | The median put at peak: 154 to 81 | Removed |

No other rule moved a read's p99 by much. Gone are the slack when idle, the learning of jitter, a third priority, weights of windows, the memory of backlogs, two of three estimates of distance, the growing credit, the state *down*, the refusal of hopeless jobs and
the keeping of a chunk that is nearly there. **Some rules stay without a figure,** because the model has no processors, crowds or dead connections to show them with: the bound on a suspect's chunks, a new connection after a silence, the wait for a relay that is filling, the weights of sources, the
excusal of time spent waiting for a processor, and the rate estimator's guards.

## What we got wrong on the way

- **One timeout for both classes.** Background chunks then made suspects of healthy peers. With a paused node 9 reads failed in a run, and with a timeout three times as long none did.
- **Counting an overdue chunk's lateness as usual.** Each one made the next timeout 1.4 times longer, and a paused node's affected p99 went from 41 to 204 ms.
- **A least window of 8 KiB** made puts twice as fast as before, and the p99 at peak 47 ms. At 4 KiB it is 41.
- **Excusing a delay once a window has starved for 200 ms** (`8e36353`, removed in `7e194f5`) was meant to cope with noise. A window that is excused starves the next, which is then excused more, and small reads in `mixed` went from 3 to 26 ms. Excusing only the delay's scatter gave 6.
- **No floor at all** looked best in the model. On real virtual machines with a noisy path, a put then took 12.7 times as long as bare TCP. With a floor of 0.3 ms of the link, the worst was 2.2 times, but small reads in `mixed` had a median p99 of 7.2 ms over eight machines, against 5.1 with none. We settled between them, at half of the round trip plus 0.15 ms.
- **Using every source that has credit** sent 80% of a long read across zones, because the far window allows more queue and so wins the link. A read now turns to a far source only once it has fallen behind.
- **Multiplying a job's doubled timeout by the usual lateness** left reads waiting at a paused holder until their deadlines. A story caught it.

## In the model

Means of five or six seeds, in ms. The old `chains` and `rough` have three.

| Load | Figure | `1739568` | `9ba6c90` |
| --- | --- | --- | --- |
| `usual` | p99, median put | 16.0, 32 | 17.0, 24 |
| `peak` | | 42.4, 146 | 42.2, 94 |
| `peak8` | | 44.9, 119 | **48.4**, 83 |
| `zones` | | 48.6, 98 | **51.5**, 84 |
| `pause` | Affected p99, puts' p99 | 41, 469 | 34, 178 |
| `throttle` | The same, and failures | 34, 296, 0 | 33, 190, **3** |
| `mixed` | Small reads' p99, median long read | 3.1, 468 | **4.0, 692** |
| `chains` | The same, and failures | 250, 361, 279 | 5.9, **634**, 0 |
| `noisy` | Median large put | 1,824 | 300 |
| `rough` | | 4,991 | 1,918 |

## On real processes

Old and new took turns on 32 quiet cores, with seeds 1 to 3, in ms (`bench/results/fewer-rules.jsonl`). The other two seeds with priorities lagged on both sides, and gave p99s of 88 and 250 before, and 64 and 81 after.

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

**The p99 at peak is 7 to 13% worse, which the model did not show.** We have not found why. Puts no longer sleep, which should cost a few ms. But the new side also has the fixes to [repairs](replica-sets.md), which leave a killed node's objects with one
source for 4.5 s longer, and the two have not been measured apart. We kept the new scheduler because it removes the cases that were 3 to 15 times too slow, and is the simpler one to mend. On 8-core machines with 12 hosts it had the lower p99 in four pairs of four (29-31 ms against 32-45).
Priorities have given no clear gain so far: a put that waits in the lower queue shrinks its window as well.

On four separate machines, `rangewell-bench idle --puts 3` timed reads of 30 MB and puts of 100 MB. These are single runs of a build with the floor of 0.3 ms, in ms, with bare TCP in brackets (`bench/results/fewer-rules-separate-machines.jsonl`).

| Round trips | Put alone, before | After | Beside a light reader, before | After | First read, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 2 and 2 | 836 (580) | **1,037** (592) | 3,128 (767) | 1,219 (570) | 215 (140) | 112 (148) |
| 2 and 4, noisy | 1,081 (725) | 638 (651) | 3,482 (578) | 834 (647) | 340 (130) | 156 (124) |
| 2 and 8 | 893 (607) | **1,330** (656) | 952 (584) | 1,016 (663) | 275 (127) | 133 (137) |

The last row's paths gave puts of 590 to 720 ms when the window allowed three times the round trip, went by the least of eight trips, or had a whole round trip for its floor. Those were single runs too, and are the things to try next.

## The tests that changed

Someone who did not write them read the changed unit tests. All follow from a rule that was removed, except that a path whose jitter is three times its distance is now promised 15% of its rate, where it was 20%. Nothing yet replaces the test that no bytes are spent on reads that cannot finish.
