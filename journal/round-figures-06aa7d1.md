# `kestrel`, `many` and `upgrade` at 06aa7d1

`8291244` (old) and `06aa7d1` (new) ran in turns, three rounds with a seed each, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else.
Every run is below. Only some fields of each result were kept, rounded: they are in [bench/results/round-06aa7d1.txt](../bench/results/round-06aa7d1.txt).
A target is met only if the worst run meets it. `kestrel` and `many` were shorter than the 60 s that their targets ask for, and `many` was smaller too.

In all 13 runs that finished, `wrong` and `late` were 0, no promise was broken, and `warnings` was empty. The host was shared all the same. The machine's processors waited for the host's
for 239, 337 and 19 s in all in the old build's rounds, and for 222, 18 and 51 s in the new one's, whose first two rounds held the extra runs below. So the old build's first two rounds may look worse than they should.

## `kestrel --seconds 16`

| Seed | Build | Reads | `p99_ms` | `fault_p99_ms` | `failures` |
| --- | --- | --- | --- | --- | --- |
| 7101 | old | 159,656 | 22.1 | 21.9 | 0 |
| | new | 159,656 | 20.8 | 22.7 | 0 |
| 7102 | old | 159,746 | 20.7 | 21.3 | 0 |
| | new | 159,746 | 21.7 | 22.9 | 0 |
| 7103 | old | 159,443 | 20.9 | 21.4 | 0 |
| | new | 159,443 | **31.9** | **40.8** | **2** |
| Target | | | at most 17: **missed** | at most 17: **missed** | none: **missed** |

The new build is no faster, and after the kill it was slower in every round. Its third run is unexplained: it gave no warning, the causes of its two failures were not kept, and it was not repeated.
It may be the host, or a regression.

## `many --objects 1000000 --rate 10000 --seconds 40`

A meta server is killed at 10 s, and restarted at 23. Each run had one put outage, which began at the kill. None had one at the return.

| Seed | Build | `put_outage_s` | `put_failures` | `failure_rate` | `p99_ms` | `worst_second_p99_ms` | `max_puts_per_s` | `bytes_per_object` | `objects_held` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | old | 3.13 | 2 | 0 | 23.9 | 57.4 | 23,760 | 6,732 | 680,990 |
| | new | 2.82 | 1 | 0 | 15.1 | 39.7 | 44,820 | 2,217 | 1,451,321 |
| 7102 | old | 3.83 | 2 | 0.17% (663 reads) | 41.0 | 250 | 22,640 | 6,729 | 682,876 |
| | new | 2.55 | 1 | 0 | 10.5 | 23.4 | 41,470 | 2,200 | 1,448,928 |
| 7103 | old | 2.60 | 0 | 0 | 21.4 | 54.6 | 27,140 | 6,713 | 682,726 |
| | new | 2.61 | 0 | 0 | 11.7 | 28.5 | 40,580 | 2,214 | 1,450,184 |
| Target | | at most 3: met at this size | none: **missed** | under 0.01%: met at this size | | at most 50: met at this size | 100,000: **missed** | at most 1,500: **missed** | |

- The targets are for 5 million objects at 30,000 a second, so "met at this size" does not show that they are met.
- The same nodes held 2.1 times as many objects, which is about all that were put. `bytes_per_object` divides by that number, so the whole overhead fell by less: from 4.6 GB to 3.2.
- Why a put failed in two of the new runs was not kept.
- [An earlier trial](small-puts-in-batches.md) filled at 60,100 to 61,600 a second. It was not run in turns with this build, and the gap is unexplained.

## Once, on the new build

| Run | Target | Measured | |
| --- | --- | --- | --- |
| `upgrade --seed 7102` | `kept_share` at least 0.999 | 1.000 | met |
| | Under 0.5% of reads fail | None of 142,122, with a p99 of 21.6 ms | met |
| | `away_s` at most 5 | 0.21 | met |
| `many --seed 7101`, with 5 million objects | It takes under five minutes | Stopped by a limit of 300 s, with no result | **missed**, and its other targets are **not shown** |
| `many --objects 30000000` | `put_outage_s` at most 3 | Not run. The time left would have fitted 3 million | **not shown** |

The limit of 300 s was a wrong guess, made from a fill of 60,000 a second. At 41,000 the fill alone takes two minutes, and the run with a million objects took 95 to 98 s for 45 s of load.
So the large run may only have been slow, but nothing shows which stage it had reached, and a stall is not ruled out. Give it ten minutes next time.
