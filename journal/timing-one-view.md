# Timing one view, one admission and the budgets

## The problem

[The membership](membership.md), [the admission](one-admission.md) and [the budgets](budgets.md) were built on shared cores. `failover` and `limp`, which must not get worse, had no valid run, and `heal` had none at all.

*Old* is `af5ea743` and *new* is `1a4e36f1`, on 32 quiet AMD cores. Every run is in [one-view-1a4e36f1.txt](../bench/results/one-view-1a4e36f1.txt). None had a wrong read.

## Real faults cost about what they did

The builds took turns, with three seeds. To save time `failover` ran for 95 s of its 153, on 12 cores, beside a whole `limp` on the other 20. That leaves a node away for 11 s, so its `repair_s` says little.

| | Old | New |
| --- | --- | --- |
| `failover`: failed reads, of 174,000 | 1, 1, 10 | 3, 12, 2 |
| Affected p99, ms | 30.8, 31.0, 29.7 | 31.6, 29.4, 28.6 |
| Longest put outage, s | 4.3, 2.6, 3.0 | 3.2, 2.8, 3.0 |
| `limp`: failed reads, nearly all the throttled host's own | 1,229, 1,164, 1,125 | 1,104, 1,166, 1,129 |
| Retries | 2,012, 2,033, 2,048 | 1,415, 1,354, 1,396 |
| Affected p99 beside a slow link, ms | 37.8, 35.9, 39.9 | 38.6, 36.3, 37.5 |
| Beside a starved node | 40.7, 42.5, 35.5 | 38.9, 40.8, 39.8 |
| **Beside a link that loses packets** | 31.8, 33.7, 34.1 | **35.9, 34.3, 40.3** |
| Worst `long_read_ratio` | 1.54, 1.42, 1.44 | 1.49, 1.33, 1.49 |

Every read that failed in `failover` did so at a meta server's fault, and none was *busy*. So admission caused none, and squaring its terms was not tried.
Both builds miss `failover`'s target of no failures, and `limp`'s for long reads. One old `limp` broke `repairs_needed`.

### The link that loses packets

That row is worse with each seed, by 0.7 to 6.2 ms. It is within its target, and is one of many figures compared, so it may be chance.
We suspected the rule that keeps a chunk whose rest is arriving, since such a chunk makes no suspect of its node. **`rangewell-model` does not bear that out.** These are means of six seeds:

| Affected p99, ms | `lose` | `throttle` | Failed reads in both | Retries in 1,000 reads of `lose` |
| --- | --- | --- | --- | --- |
| **As it is** | 31.1 | 31.3 | 0 | 8.3 |
| Without that rule | 30.8 | 31.5 | 3 | 10.3 |
| Without the budget for chunks too | 30.8 | 32.1 | 3 | 10.1 |

Seeds differ by up to 4 ms, so the rule stays. The model's TCP is not the kernel's. The trial that would settle it is `limp` on real processes, without the first `return` of `Scheduler::WaitsOn`, and it was not run.

## One run of each large scenario

*Before* is one run of `cf6c2b8b`, at full size, on another machine of the same kind.

| | Before | New | Target |
| --- | --- | --- | --- |
| `heal`: survivors' failed reads; worst second's p99 | | 0 of 265,031; 18 ms | Met |
| `rack`: the same | 1.9%; 251 ms, on a busy host | 0 of 478,262; 44 ms | Met |
| `overload --puts`: `goodput_ratio` at 1, 2 and 4 times | 0.98, 0.96, 0.81 | 1.00, 1.39, 1.40 | Met |
| Its late calls | 0 | 1, which was 51 ms past its deadline | Missed |
| `tight --seconds 10 --warm-up 1`: answered; late | | 86%; 0 | Met, shortened |
| `starved`: served before and in the shortage; late | 56%, 9%; 230 | 63%, 10%; 5, on a busy host | Missed |
| `fleet --seconds 30`, under `perf`: failed; late | 55% | 36%; 2 | Missed |
| `many --objects 2000000 --seconds 40`: failed reads and puts | 31%, 48% | 42%, 47% | Missed |

- **`overload` flatters.** It took its capacity to be 8,091, where the earlier run took 9,305. In hits a second, four times the load gave 11,300 against 7,500, but less was offered.
- **`fleet`, `starved` and `many` are overloaded before any fault.** They measure the cost of a call, and not recovery. `fleet` used 30.5 cores. `many` filled its pool at 29,830 puts a second with no reads, and was then offered 30,000 with as many reads.
- **An overloaded `fleet` waits for its meta servers.** Lookups were 23 of a hit's 35 ms, and 205 of the 217 ms of the slowest 1%. The scheduler's permits were 0.02 ms.
- **`starved` still collapses.** With 70% of the cores it should serve about 44%, and not 10%. Its share went on falling through the shortage and for 10 s after it. The host held processors back for 177 s in that run, but the earlier one was no better. There is no profile of it.

## What was left alone

- **Late calls.** The examples that were kept from `starved` and from `tight --rate 13000` were due in the first 0.2 s of the shortage, which is [a known case](bugs/late-when-preempted.md).
- **A put is *busy* however long its timeout.** Neither of two fixes was built. If a put waits for its turn, a lasting overload keeps the caller's buffer for the whole timeout, and stores no more.
  If puts give way only while the client's threads lag, nothing protects meta servers that are overloaded on machines of their own.
