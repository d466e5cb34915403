# One admission, and a queue for each thing that reads wait for

## The problem

When a meta server of `fleet` died, nearly all the reads that failed were refusals, cached ones included. There were three faults.

- **One queue.** Reads that waited for a lookup took the two places that are always admitted. No cached read could then show that it would have been fast.
- **Blindness.** Only refusals of reads with 100 ms or more counted as overload. A caller that has fallen behind makes reads with 1 ms left, which were admitted, timed out and counted for nothing. Puts then took the pool.
- **Two sets of cautions,** with four thresholds between them.

## The choice

[architecture.md](../docs/architecture.md#moving-bytes) has the rules. The wait is still predicted by Little's law, and believed only if the median wait bears it out.

| Design | |
| --- | --- |
| The least recent wait, as in CoDel | Not built. Reads from the host's own node are prompt however full the link is, which defeated [an earlier attempt](admission.md) |
| Reads that wait for a lookup do not count | [Undone earlier](bugs/waiting-reads-make-others-busy.md): nothing then sheds load from the meta servers |
| A queue for each meta server | Not built. A client of `fleet` makes three lookups a second at each, which is too few to judge by |
| **Two queues, and a read leaves once it is told to wait** | Ends both stories of *busy* beside a fault |
| **The median wait changes no faster than time passes** | Reads that a stall releases together no longer look like a queue |
| The share of unserved reads as the only signal | Built first, and worse: see below. The lag of threads came back as a second term |

## What each change gains

*Old* is the client and servers of `63604b1b`. *Answered* is hits and fair misses. Both sides take refusals by `TryReadAsync`. All runs are in [budgets.txt](../bench/results/budgets.txt).

On six busy cores, `tight --seconds 8 --warm-up 1 --rate 13000`, two runs each. Figures there vary by a tenth from run to run.

| | Answered, % | Hits, thousands | Timeouts | Late |
| --- | --- | --- | --- | --- |
| Old | 65, 74 | 54, 61 | 651, 458 | 0, 0 |
| The unserved share alone | 66, 81 | 59, 80 | 2,047, 2,018 | 3, 56 |
| With the lag as a second term | 74, 72 | 71, 73 | 786, 292 | 41, 0 |
| And refusing a read that has under 16 lags | 71, 66 | 66, 61 | 246, 277 | 0, 0 |

On 32 quiet AMD cores, with five `tight --seconds 10 --warm-up 1` side by side. That is harsher than one alone.

| | Answered, % | Hits, % | Late |
| --- | --- | --- | --- |
| Old | 49, 50, 49 | 34, 35, 33 | 0, 2, 1 |
| This admission alone | 49, 46, 45 | 34, 33, 33 | 5, 1, 3 |
| With [the budgets](budgets.md) | **59, 59, 58** | 40, 41, 41 | 1, 0, 5 |

**So by itself the admission gains nothing in `tight`.** Its gain is in the stories: a stall refuses no read that does not depend on it. The target of 75% with no late call was missed in these runs.
At `--rate 13000`, once each, 1 call was late with all the rules, 15 without the lag term, and 22 with reads refused only under one lag, not ten. Other seeds with all the rules had 12 and 3, so that is weak evidence.

The lag term was then capped at a fifth of the timeout, as the old rule had it, since a host that only lags should not get the shortest queue. Single runs with the cap answered 56% and 66%, against 59% and 67% without.

One `tight --seconds 10 --warm-up 1` alone on six busy cores answered 91, 91, 94% at `bbfe49e6`, which also has a cheaper read, with 5, 51, 1 late calls. In turns with it, `63604b1b` with its own benchmark answered 85, 91, 94%, with 0, 4, 0.

Without the cap, on six busy cores, old and new did not differ beyond their spread:

| | Old | New |
| --- | --- | --- |
| `overload --puts --capacity 7000 --seconds 18`, hits at the highest load over that capacity, which was about half the true one | 2.03, 1.82 | 1.90, 2.04 |
| `starved --scale 0.13 --metas 8 --node-bytes 16MB --seconds 15`, `goodput_share` | 0.57, 0.58, 0.51 | 0.45, 0.63, 0.58 |
| The same, late calls | 0, 1, 14 | 0, 0, 0 |

## Large reads

A client of `slice` has about two reads in flight, and two were always admitted. But 48 reads of 47 MB are more than the pool finishes in 250 ms, so the largest timed out after most of their bytes had moved.
Now, once some go unserved, a large read's own bytes count, and those of both queues.

| `slice --rate 400 --scale 0.4 --node-bytes 2000000000 --seconds 6`, on four busy cores | Hits of 2,375 | Timeouts | CPU s per GB |
| --- | --- | --- | --- |
| Old | 1,341, 1,379 | 156, 137 | 0.94, 0.89 |
| New, without this rule | 1,112, 1,273 | 161, 135 | 1.08, 0.89 |
| All together within half the timeout | 1,408, 1,503 | 58, 79 | 0.76, 0.71 |
| **Within a quarter** | **1,503, 1,581** | 36, 22 | 0.69, 0.63 |

On 32 quiet cores, `slice --rate 500 --seconds 5` hit 80% as it was, 79% without the rule, and 86% with the half, once each. That is 430 hits a second, where `--rate 350` hit every read. The quarter was not run there.
Late calls were 320, 315 and 80. `slice` counts those from when a read was due, and its own threads were 0.5 to 0.9 s behind at the 99th percentile, probably for want of buffers. At `--rate 700` they were 1.3 s behind, and 47% hit with or without the rule.

## Wrong guesses

- **That one signal would do.** Timeouts tell of a shortage a quarter of a second after the lag does.
- **Two places always admitted in each queue** doubled the median wait, from 33-45 ms to 70-83, with up to six times the timeouts. The two kinds of read now share them, and an empty queue admits one.
- **That the unserved share could last a second.** A burst half a second after an overload was then refused. It lasts one timeout.

## What is not known

In `failover` on shared, busy cores, bursts of refusals came in all five runs of the new client, with 6 to 83 reads, and in three of four of the old, with 4 to 484. The machine's stalls hide any difference.
If a quiet run shows one, try squaring both terms, so that a fault's few failures hardly shorten the queue. [Three quiet runs](timing-one-view.md) later showed none.
