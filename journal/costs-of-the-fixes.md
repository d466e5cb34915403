# What the fixes cost

**The question.** A round of bug fixes followed `d553a18`. A fix stays even if it costs speed or availability, so we measured what they cost together.

**The figure.** `chat` got about half the hits that it did, which [has since been mended](bugs/waiting-uploads-halved-chat.md), by one run on another machine. `slice` with TLS takes 1.4 times the processor time per GB. `kestrel` and `storm` wait as long as before.
`starved` has far fewer late calls, but still has some. No run gave a wrong answer.

## How it was run

The old commit is `d553a18`. The new one is `7299864` in the first table, and the later `0a00dab` in the second. Old and new took turns, three times each, with the default seed and no run discarded.
Each table is from one virtual machine with 32 AMD EPYC cores and 125 GiB of memory, on a shared host. Nothing else ran in it. Times are in ms unless a row says otherwise.

```sh
scripts/install-deps.sh build    # in each checkout; the old commit also installs libipsec-mb-dev
cmake --preset release -DRANGEWELL_PYTHON=OFF -DRANGEWELL_TESTS=OFF
cmake --build build -j 32 --target rangewell_program rangewell-bench

# As root. The first table, one after another:
build/bin/rangewell-bench kestrel --seconds 20 --json
build/bin/rangewell-bench storm --seconds 3 --rounds 1 --json
build/bin/rangewell-bench local --seconds 2 --rounds 1 --json
build/bin/rangewell-bench slice --tokens --tls --seconds 10 --json
build/bin/rangewell-bench starved --json

# The second table. To save time, failover had half the cores while the others ran on the rest.
taskset -c 0-15 build/bin/rangewell-bench failover --json &
taskset -c 16-31 build/bin/rangewell-bench chat --trace synthetic_trace.jsonl --json   # from Mooncake's FAST'25 traces
taskset -c 16-31 build/bin/rangewell-bench chaos --seconds 60 --json
wait
```

**Every run of `slice`, `starved` and `chat` warned that the benchmark lagged,** on both commits. Their figures compare the commits, but should not be held against those of other machines. No other run had a warning.

## Speed and shortage

| Scenario | Figure | `d553a18` | `7299864` |
| --- | --- | --- | --- |
| `kestrel` | p50 | 5.4, 4.0, 4.3 | 4.9, 4.3, 4.3 |
| | p99 | 23.3, 19.7, 20.4 | 21.3, 20.1, 20.2 |
| | The same after the kill | 24.4, 18.7, 19.4 | 21.2, 19.2, 19.3 |
| | Median put | 46, 35, 38 | 44, 39, 39 |
| | CPU seconds per GB | 29.2, 27.3, 29.1 | 30.2, 29.7, 30.3 |
| | Failures, of 199,898 | 0, 0, 0 | 0, 0, 0 |
| | `byte_hit_rate` | 1, 1, 1 | 1, 1, 1 |
| `storm` | Reads/s | 20,670, 23,440, 21,610 | 22,080, 22,640, 22,080 |
| | p50 | 7.3, 6.4, 7.1 | 6.8, 6.7, 6.7 |
| | p99 | 41.5, 35.2, 37.4 | 37.1, 36.4, 38.0 |
| | CPU seconds per GB | 1.19, 1.07, 1.16 | 1.12, 1.10, 1.13 |
| `local` | Reads/s | 277, 273, 274 | **253**, 284, **256** |
| | p50 | 3.58, 3.62, 3.62 | **4.00**, 3.50, **3.96** |
| | p99 | 4.69, 4.67, 4.63 | **5.12**, 4.66, **4.81** |
| | CPU seconds per GB read | 0.372, 0.374, 0.367 | **0.410**, 0.359, **0.405** |
| | Median put | 36, 40, 44 | 44, 30, 32 |
| | `read_cpu_ratio` | 0.77, 0.73, 0.77 | 0.77, 0.75, 0.83 |
| | `put_cpu_ratio` | 0.91, 0.72, 1.04 | 0.92, 0.82, 0.57 |
| `slice` with TLS | CPU seconds per GB | 2.69, 2.92, 2.99 | **4.08, 4.09, 4.29** |
| | Failures, of 2,496 | 308, 425, 434 | **828, 826, 868** |
| | p50 | 100, 113, 118 | **147, 148, 151** |
| | p99 (the deadline is 250) | 255, 260, 262 | 252, 252, 252 |
| | Median put | 553, 608, 659 | **944, 1,031, 948** |
| `starved` | Late calls | 975, 636, 329 | 0, 29, 42 |
| | Of those, during the shortage | 854, 497, 164 | 0, 2, 17 |
| | `sleeper_worst_late_ms` | Not reported | 19, 27, 223 |
| | `goodput_share_before` | 0.61, 0.62, 0.56 | 0.57, **0.41, 0.48** |
| | `goodput_share` | 0.19, 0.25, 0.24 | 0.25, **0.13**, 0.23 |
| | `recovery_s` (19.75 is never) | 19.75, 0.25, 0.25 | 0.25, **19.75, 19.75** |
| | Failures, in thousands, of 3 million | 929, 871, 964 | 885, **1,248, 990** |
| | p50 | 61, 52, 68 | 53, **250, 93** |
| | p99 | 251, 250, 250 | 250, 251, 250 |
| | Median put | 3,109, 2,875, 2,343 | **3,478, 7,442, 3,944** |
| | CPU seconds per GB | 23.4, 22.2, 22.2 | 21.5, **32.2, 24.6** |

Only `starved` had late calls, and they were the only broken promises. No read failed in `storm` or `local`.

- **TLS costs more.** The median run takes 1.4 times the CPU per GB, and its puts 1.56 times as long. A third of the reads fail, where 12 to 17% did. The old commit was built with `libipsec-mb`, and since `1b6eb8e` OpenSSL makes the records. We did not measure that commit alone.
- **`starved` still misses its target of no late call,** in two runs of three. In the third the sleeper was 223 ms late. In the second it was only 27 ms late, so it does not explain those 29 calls. Most late calls came before the shortage: this machine was too small for the load from the start.
  Puts were slower in all three runs, and two served fewer reads than any of the old commit's.
- **`kestrel`** took 4% more CPU per GB at the median. All three runs are above the old range, but by less than its width.
- **`local`** read about a tenth more slowly in two runs, and a little faster in the other. These runs are too short to settle it.

## Faults and chat traffic

| Scenario | Figure | `d553a18` | `0a00dab` |
| --- | --- | --- | --- |
| `failover` | Failures, of 280,825 | 3, 4, 3 | 0, 0, 1 |
| | p50 | 2.8, 2.7, 2.9 | 2.8, 2.7, 2.8 |
| | p99 | 21.6, 21.5, 21.8 | 21.3, 21.0, 21.3 |
| | Affected reads' p99 | 32.3, 30.5, 30.8 | 31.7, **34.8, 36.5** |
| | Seconds that puts were out | 3.04, 3.23, 3.18 | 3.45, 3.22, 3.16 |
| | Seconds to rebuild | 19.2, 18.9, 19.0 | 18.8, 19.0, 18.9 |
| | Median put | 43.8, 43.5, 43.9 | 44.6, 43.9, 44.5 |
| | CPU seconds per GB | 30.3, 29.0, 30.5 | 30.1, 29.7, 30.0 |
| `chat` | `hit_vs_lru` | 1.15, 1.24, 1.14 | **0.56, 0.75, 0.60** |
| | `byte_hit_rate` | 0.150, 0.162, 0.149 | **0.073, 0.097, 0.079** |
| | Failures, of 35,937 | 0, 0, 0 | **360, 23, 448** |
| | Failed puts | 1,076, 1,055, 1,079 | **9,575, 5,902, 9,247** |
| | `unavailable` | 1,756, 1,757, 1,913 | 1,542, 1,256, 1,430 |
| | p50 | 2.1, 1.9, 3.0 | **4.4**, 2.0, **3.7** |
| | p99 | 239, 80, 101 | **2,000, 294, 2,000** |
| | `p99_over_aim` | 22.7, 4.9, 5.6 | **178**, 20.6, **200** |
| | Median put | 28, 26, 34 | **45**, 31, **41** |
| | CPU seconds per GB | 14.9, 14.9, 15.0 | **20.5, 17.9, 20.1** |
| | `memory_use` | 0.88, 0.90, 0.88 | **0.65**, 0.88, **0.82** |
| `chaos` | Failures, of 52,690 | 3,801, 3,853, 4,679 | 3,729, 4,695, 4,162 |
| | Failed puts | 281, 277, 378 | 272, 349, 300 |
| | `survivors_read` | 659, 661, 658 | 662, 660, 664 |
| | CPU seconds per GB | 51.4, 48.0, 50.7 | 53.0, 52.8, 52.9 |

None of these runs had a late call or a broken promise.

- **`chat` is much worse in every run.** It gets about half the hits, five to nine times as many puts fail, and reads fail where none did. The cause was found afterwards, and this table was not run again.
- **`failover`** fails fewer reads. Each failed read, old or new, came with a meta server that was paused or cut off. The affected reads' p99 is 4 ms higher at the median, and well within its target of 100.
  Rebuilding misses its target of 15 s on both commits. The scenario brings the node back after 18 s, so these times may show its return and not the speed of repairs.
- **`chaos`** took 4% more CPU per GB at the median, and failed about as many calls.

## The later fixes

`26227ae` and `63b7ee9` took turns in the same way, with the first table's commands. The host was busier: its virtual processors waited for 14, 253 and 11 s in all in the old commit's
runs, and for 138, 231 and 934 s in the new one's. So the second runs are the fairest pair.

| Scenario | Figure | `26227ae` | `63b7ee9` |
| --- | --- | --- | --- |
| `kestrel` | p50 | 4.2, 5.4, 4.3 | 4.5, 5.9, 4.2 |
| | p99 | 20.2, 23.9, 20.4 | 20.5, 25.3, 20.1 |
| | Median put | 39, 49, 40 | 40, 53, 38 |
| | CPU seconds per GB | 29.9, 30.2, 28.6 | 28.9, 30.3, 29.6 |
| `storm` | Reads/s | 22,180, 19,120, 23,390 | 20,510, 20,750, 19,270 |
| | CPU seconds per GB | 1.13, 1.25, 1.07 | 1.21, 1.19, 1.26 |
| `starved` | Late calls | 100, 33, 63 | 2, 14, 67 |
| | `sleeper_worst_late_ms` | 12, 13, 18 | 63, 20, 70 |
| | Failures, in thousands, of 3 million | 1,186, 1,430, 1,192 | **1,682, 1,713,** 1,304 |
| | CPU seconds per GB | 28.8, 37.3, 27.9 | **61.3, 61.5,** 34.8 |

No read failed or was late in `kestrel` or `storm`, and no run gave a wrong answer.

- **`starved` still misses its target of no late call.** In two runs the sleeper was over 50 ms late too, but in the second it was not.
- **A starved machine serves fewer reads,** and in two runs took twice the CPU per GB. We take that for [the kernel's copy](bugs/late-when-preempted.md), and have not shown it.
- **`storm`** served 8% fewer reads at the median, which is within the old commit's range.
- In three runs each of `chat`, `c7dda65` had a `hit_vs_lru` of 1.21 to 1.32 and no failed read, so the loss in the second table is mended. That was before the kernel's copy.

## The fixes after those

`7113815` and `cea1213` took turns in the same way, three times each, on a busy host. Between them, [pages stopped being lent to sockets](bugs/loans-outlasted-their-connections.md).

| Scenario | Figure | `7113815` | `cea1213` |
| --- | --- | --- | --- |
| `kestrel` | p50 | 6.3, 5.7, 5.8 | 6.3, 7.8, 5.4 |
| | p99 | 34.6, 28.3, 35.2 | 32.0, 43.1, 28.9 |
| | Failures | 75, 0, 52 | 35, 168, 4 |
| `storm` | Reads/s | 18,110, 17,320, 18,140 | **13,920, 15,340, 12,400** |
| | CPU seconds per GB | 1.37, 1.42, 1.35 | **1.75, 1.59, 1.95** |
| `full` | Reads/s | 362, 395, 336 | **230, 203, 257** |
| | CPU seconds per GB | 0.96, 0.90, 1.02 | **1.47, 1.53, 1.33** |
| `starved` | Late calls | 38, 15, 17 | **1,536,** 22, 51 |
| | `sleeper_worst_late_ms` | 23, 12, 40 | 398, 28, 18 |
| | Failures, in thousands, of 3 million | 1,670, 1,990, 1,900 | **2,690, 2,800, 2,550** |
| | `goodput_share` | 0.057, 0.029, 0.043 | **0.005, 0.007, 0.023** |
| | CPU seconds per GB | 76, 77, 64 | **184, 187, 120** |

No run gave a wrong answer, and no read was late in `kestrel`.

- **Large reads through sockets lost over a third of their rate,** and `storm` about a quarter.
- **`starved` got worse in every run.**

Other fixes cost availability, and their entries say how: [etcd's guard](bugs/old-disk-votes.md), [the Kubernetes hook](bugs/rollout-outran-the-drain.md), and
[engines that download their model as they start](bugs/hub-cache-was-trusted.md). The protocol's version is 7.

## Beside Redis and Mooncake

The release, `a42bcae`, took turns with `d553a18` and the other systems, three times each, on 32 quiet AMD cores over loopback. The runs took 3 to 20 s, and `full` warned that the benchmark lagged.
No run gave a wrong byte. Only these ranges were kept.

| | `a42bcae` | `d553a18` | Floor | Redis | Mooncake over TCP |
| --- | --- | --- | --- | --- | --- |
| `full`, reads/s | 247-291 | 457-538 | 414-469 | 160-172 | 193-222 |
| `full`, CPU seconds per GB | **1.22-1.38** | 0.68-0.80 | 0.71-0.80 | 1.46-1.51 | 1.35-1.53 |
| `storm`, reads/s | 13,700-16,900 | 21,100-21,400 | 24,400-28,800 | 11,000-11,700 | 2,400-2,600 |
| `storm`, CPU seconds per GB | 1.45-1.77 | 1.16-1.18 | 0.85-1.01 | 2.00-2.20 | 7.7-8.5 |

So the fixes took away most of the lead on large reads, which had cost half as much as in either peer.
