# The old metadata against the new

Did [dropping the ledger's records](nodes-are-the-truth.md) cost speed? And does a pool of 600 nodes and 16 meta servers
still start? On four cores it had not.

It starts on 32. `kestrel`'s p99 and `lookups` are unchanged within their spread, and puts are faster. The seconds after a kill look worse,
slightly in `kestrel` and more in `fleet`. Old and new both miss the speed targets of all three. **`failover` was not run,** for lack of time,
so there is no comparison of `put_outage_s` or `repair_s`.

## Method

Old is release `a42bcae`. New is `bc27b09` for `fleet` and `lookups`, and `16923e0` for `kestrel`. Each ran its own benchmark,
three times in turns, old first, with no warm-up round, on a virtual machine of 32 AMD EPYC cores and 128 GiB. `kestrel` had a second such machine.

```sh
rangewell-bench fleet --seconds 20; rangewell-bench lookups --seconds 1
rangewell-bench kestrel --seconds 16
```

All runs are short and use seed 1, so they compare two builds and cannot show that a target is met. Every run is below.
Only summaries were kept, not the JSON or the records. The host had other tenants: "waited" is the seconds for which the machine's cores waited for the host's.

## `fleet`

The first pair was starved by the host, and was cut off before its report by a limit of 110 s, which was too tight a guess.
The other four warned that the benchmark lagged. Each made 1,000,239 reads and 49,964 puts.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Waited, with `lookups` | 833 | 170 | 42 | 622 | 52 | 81 |
| Start, until clients are connected, s | 8.8 | 5.6 | 6.3 | 6.6 | 7.5 | 9.3 |
| Set-up of 135,098 operations, s | 79.1 | 32.9 | 25.6 | 35.2 | 18.9 | 23.5 |
| From the load's end to the check, s | | 13.2 | 13.8 | 38.8 | 27.4 | 24.5 |
| `p99_ms` (the deadline is 250) | | 251.3 | 251.1 | | 251.1 | 251.1 |
| `failures` | | 814,687 | 759,575 | | 747,177 | 756,006 |
| Reads that failed in the last 5 s | | 86% | 79% | | 90% | 94% |
| `wrong`; `late` | | 0; 2 | 0; 0 | | 0; 0 | 0; 0 |
| `broken_promises` | not checked | `on_time` 2 | `repairs_needed` 3 | `on_time` 41, `repairs_needed` 16 | none | none |
| `byte_hit_rate` | | 0.164 | 0.215 | | 0.242 | 0.235 |
| `put_failures` | | 33,339 | 13,928 | | 1,131 | 3,938 |
| `put_p50_ms` | | 10,000 | 5,351 | | 760 | 895 |
| `cpu_s_per_gb` | | 68.9 | 48.6 | | 35.7 | 38.5 |
| Cores of clients; nodes | | 14.6; 10.1 | 15.0; 11.5 | | 11.7; 14.1 | 11.6; 14.3 |
| Cores of meta servers; etcd | | 7.3; 2.1 | 7.8; 2.2 | | 6.5; 1.2 | 7.0; 1.4 |
| `generator_lag_p99_ms` | | 53 | 20 | | 28 | 26 |

Both builds saturate the machine, and fail over half of their reads before the kill. So this says little about a takeover with processors to spare.
Neither recovers in the 10 s after it. The new one fails more reads then, and takes about twice as long to finish once the load ends.
It also stores more puts, which may explain its nodes' cores. Nothing was profiled, and the broken promises were not diagnosed.

## `lookups`

No run had a failure, a wrong answer or a warning. The targets are a `scaling` of 3.2 and 100,000 a core-second.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `scaling` | 2.86 | 2.59 | 2.66 | 2.78 | 2.61 | 2.91 |
| Four servers: a second | 244,200 | 287,200 | 273,800 | 212,700 | 286,000 | 355,700 |
| Four servers: a core-second | 75,130 | 80,360 | 77,630 | 64,530 | 80,320 | 97,270 |
| Four servers: `p99_ms` | 148 | 99 | 112 | 152 | 91 | 74 |
| One server: a second | 85,470 | 111,000 | 102,800 | 76,560 | 109,800 | 122,300 |
| One server: a core-second | 113,400 | 131,600 | 120,800 | 96,340 | 131,100 | 160,800 |

## `kestrel`

Each run made 160,272 reads and 8,014 puts, with no failure, wrong or late answer, broken promise or warning. The target for both p99s is 17 ms.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Waited | 30 | 16 | 1 | 34 | 2 | 0 |
| Start, s | 3.7 | 3.5 | 1.5 | 3.3 | 3.0 | 3.0 |
| Set-up of 80,501 operations, s | 20.5 | 10.8 | 9.6 | 7.6 | 7.4 | 6.6 |
| `p50_ms` | 4.82 | 4.32 | 4.25 | 4.79 | 4.29 | 4.04 |
| `p99_ms` | 21.47 | 20.58 | 20.57 | 21.69 | 20.67 | 19.81 |
| `p999_ms` | 31.5 | 30.0 | 30.5 | 32.2 | 30.2 | 28.9 |
| `fault_p99_ms` (8 s here) | 20.89 | 20.55 | 20.55 | 22.50 | 21.77 | 20.46 |
| `put_p50_ms`; `put_p99_ms` | 44.3; 134 | 39.8; 130 | 38.5; 125 | 32.1; 117 | 29.1; 117 | 27.4; 113 |
| `cpu_s_per_gb` | 28.95 | 26.82 | 28.68 | 26.17 | 25.98 | 23.36 |
| Cores of clients; nodes | 6.6; 5.1 | 6.1; 4.6 | 6.5; 5.0 | 6.8; 5.4 | 6.7; 5.4 | 6.1; 4.9 |
| Cores of meta servers; etcd | 1.6; 2.2 | 1.4; 2.2 | 1.4; 2.4 | 1.5; 0.3 | 1.4; 0.3 | 1.2; 0.3 |

The new median of `fault_p99_ms` is 6% higher, and outside the old range. In two new runs, the third or fourth second after the kill has
a p99 of 25 to 27 ms, where the old have at most 21. That is about when repairs would start, but this is a guess, and three runs do not settle it.
