# The baseline

The tag `baseline` is commit `955996b`, the first that did the main job from start to finish and could be
benchmarked. It copies every byte that it sends, and has no admission control and no relays.

## On loopback

32 AMD EPYC cores, in the same sitting as commit `5238895`. The baseline had three turns of 3-4 s, and 6 s of
overload.

| Scenario | Baseline | `5238895` | Floor |
| --- | --- | --- | --- |
| `full`: reads/s, p99 ms, CPU-s/GB | 244, 117, 1.56 | 445, 71, 0.82 | 284, 131, 1.17 |
| `storm`: reads/s, p99 ms, CPU-s/GB | 15,940, 55, 1.58 | 21,540, 39, 1.15 | 16,790, 55, 1.45 |
| `single`: p50 ms | 7.7 | 5.0 | 9.1 |
| `overload`: goodput ratio, late reads | 0.17, 97% | 0.97, none | |

Its `wire_ratio` was already 1.002, with one request for a `storm` read and 0.05 lookups.

The benchmark in that commit gives the checker too few cores ([peers.md](peers.md)). To compare on the same
cores, as was done here:

```sh
git worktree add ../baseline baseline
git -C ../baseline checkout 5238895 -- bench/closed/machine.cc bench/common/contents.cc
make -C ../baseline && ../baseline/build/bin/rangewell-bench full --against floor
```

## On capped links

`kestrel` for 60 s, in turns with commit `08cf754`, on 32 AMD EPYC cores. Each cell has all three runs.
[earlier-performance.md](earlier-performance.md) has the other fields and the machine's noise.

| | Baseline | `08cf754` |
| --- | --- | --- |
| p50, ms | 11.4, 10.2, 10.2 | 5.2, 4.7, 4.7 |
| p99, ms | 250, 250, 250 (the deadline) | 24.0, 21.5, 21.9 |
| p99 after the kill, ms | 251, 250, 250 | 39.0, 28.2, 30.8 |
| Failures of 599,919 reads | 21,449, 20,661, 20,896 | 0, 0, 0 |
| Byte hit rate | 0.942, 0.944, 0.943 | 1.000 in each |

The baseline missed all four of the scenario's targets, but gave no wrong or late answer.
