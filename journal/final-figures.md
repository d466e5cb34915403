# The final figures of 0.2.0

[Later runs](figures-of-5df2003c.md) have replaced most of these in the manual, whose [tables of the time](figures-before-5df2003c.md) give each target beside its figure. This entry has every run on one machine, and [another](six-hundred-machines.md) has those on 487.

## Method

There were four sittings, each on a new virtual machine with 32 AMD EPYC cores, 128 GiB and Linux 6.18. We had two and a quarter hours, so one run of each scenario came before three of any.

1. `cf6c2b8b` ran the long tail, while the last bugs were being fixed.
2. `fa680c47` ran `disk` again, with a line added to the benchmark that printed why reads failed.
3. `0f8670ea` took turns with `a42bcae` and `955996b`, with seeds 1 to 3.
4. `f5174630`, which has three more fixes of losses and one for busy drives, ran what was left. It also repeated `crowd` and `rack`, which the host had disturbed, and `single`.

Only 2,000 characters of each result could be fetched. So the files in `bench/results/` are extracts, copied from that output with four digits, and lack `by_second` and `by_size`. No record was kept.
In them, `failed` sums up `failure_causes`, and `wall_s` is the whole command's time. `host_wait_s` is how long the machine's processors waited for the host's, in all. Where two commands ran back to back, both show their sum.
The two files with `peers` in their names repeat the first runs of `full` and `storm`.

## What went wrong

No run had a wrong byte. The only promise that the checker found broken was `on_time`, in `starved`. `slice` and the closed-loop scenarios check bytes and lateness, but have no checker of misses.

- **`disk` found [a bug](bugs/disk-reads-all-busy.md).** Every read of the first turn failed at once. I first suspected the host, which was busy, but a quiet one also refused 119,009 reads as *busy*. After the fix none failed.
  That run read 3,181 MB/s beside `fio`'s 1,913, but `fio` had made 2,895 and 3,629 in the other two.
- **`cold` failed 11 of 1,148 reads.** A closed loop keeps no cause, so misses of objects that had just been put are not ruled out. The machine stalled in 15 of its seconds.
- **`slice --rate 500` had 6,002 late calls,** with the benchmark itself 1.3 s behind. It had 1,626 misses, and the run with TLS had 392. A read may come 1 s after its put was due, and puts took up to 2 or 3 s, which probably explains them.
  But one miss said that every holder had failed or evicted the object, and nothing explains that one.
- **`fleet`, `starved`, `many` and `wide` ran out of processors.** `many` and `wide` finished at full size for the first time. In `wide`, 2,000 nearly idle nodes took 19 cores. We guess that heartbeats are the cost, but took no profile.
- **`crowd` and `zones` may have regressed.** `crowd_ratio` was 8.8 on a busy host and 4.8 on a quiet one, where an [earlier build](earlier-performance.md) had 2.9 on Intel cores. A lone read in `zones` took 1.9 times as long as bare TCP, where a shorter run of an earlier build had 1.03.
  Neither was run in turns with `a42bcae`.
- **`rack` failed 1.9% and 0.16% of survivors' reads.** The host was busy both times. No last replica was shed. The report has no field for the target that no spare is shed on a question sent after its keeper fell silent.
- **After the kill, `kestrel` is no faster than `a42bcae`:** 20.4, 19.4 and 18.9 ms, against 18.7, 19.8 and 19.1.
- **Two time-outs were my own misjudgement.** The agents' trace takes 170 s, and `--disk` plays it three times, where I allowed 330 s. `mixed --chains` got only what was left of its sitting. `zones` met its limit of 300 s too, but had printed its result.

## Not run

- `many --objects 30000000`. At the 35,000 puts a second of the smaller run, the fill alone takes 14 minutes, and a command could have 15.
- `make bench-engines`, `slice --tokens --tls` with Debian's OpenSSL, and the agents' trace with budgets for wear.
- Second and third seeds of the long tail, and of Redis and Mooncake.

## Every run

| Commit | Command | Seconds | Waited for the host, s | Reads | Failures | Late | p99, ms | Warnings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cf6c2b8b` | `chat --trace agent_trace.jsonl` | 175 | 3 | 23,079 | 1 | 0 | 649.4 |  |
| `cf6c2b8b` | `chat --trace agent_trace.jsonl --disk 10` | 331 | 21 |  |  |  |  | stopped by a limit of 330 s |
| `cf6c2b8b` | `chat --trace synthetic_trace.jsonl` | 32 | 1 | 35,937 | 0 | 0 | 43.12 |  |
| `cf6c2b8b` | `chat --trace synthetic_trace.jsonl --disk 10` | 103 | 2 | 35,937 | 0 | 0 | 298.6 |  |
| `cf6c2b8b` | `crowd` | 80 | 180 | 53,456 | 0 | 0 |  | lagged 22.81 ms |
| `cf6c2b8b` | `disk` | 206 | 161 | 101,679 | 100,575 | 0 |  |  |
| `cf6c2b8b` | `failover` | 168 | 41 | 280,825 | 1 | 0 | 21.21 |  |
| `cf6c2b8b` | `fleet` | 116 | 2 | 2,999,576 | 1,655,634 | 0 | 251.5 | lagged 16.65 ms |
| `cf6c2b8b` | `limp` | 108 | 3 | 360,021 | 1,248 | 0 | 31.66 |  |
| `cf6c2b8b` | `local` | 134 | 161 | 7,596 | 0 | 0 | 6.256 |  |
| `cf6c2b8b` | `lookups` | 75 | 24 |  | 0 |  | 48.05 |  |
| `cf6c2b8b` | `many` | 326 | 769 | 1,800,951 | 552,419 | 0 | 250.6 |  |
| `cf6c2b8b` | `mixed` | 92 | 0 | 64,431 | 0 | 0 | 5.118 |  |
| `cf6c2b8b` | `mixed --chains` | 68 | 8 |  |  |  |  | stopped by a limit of 68 s |
| `cf6c2b8b` | `outage` | 108 | 118 | 449,510 | 108,423 | 0 | 250 |  |
| `cf6c2b8b` | `overload` | 95 | 24 | 3,756,888 | 2,482,987 | 0 |  |  |
| `cf6c2b8b` | `overload --puts` | 115 | 1 | 1,301,185 | 789,621 | 0 |  |  |
| `cf6c2b8b` | `rack` | 83 | 134 | 479,914 | 8,961 | 0 | 250 |  |
| `cf6c2b8b` | `starved` | 117 | 1 | 2,999,576 | 1,631,604 | 230 | 251.1 | lagged 15.8 ms |
| `cf6c2b8b` | `upgrade` | 212 | 24 | 142,795 | 0 | 0 | 22.77 |  |
| `cf6c2b8b` | `wide` | 149 | 1 | 29,829 | 23,314 | 0 | 250.8 | lagged 15.69 ms |
| `cf6c2b8b` | `zones` | 300 | 2 | 80,255 | 0 | 0 | 24.36 |  |
| `fa680c47` | `disk --seed 2` | 206 | 2 | 120,475 | 119,009 | 0 |  |  |
| `0f8670ea` | `full --against floor,redis,mooncake,python --seed 1` | 180 | 3 | 13,746 | 0 | 0 | 67.49 | stalled 92 ms |
| `0f8670ea` | `full --against floor --seed 2` | 74 | 3 | 14,422 | 0 | 0 | 66.05 |  |
| `0f8670ea` | `full --against floor --seed 3` | 73 | 1 | 15,379 | 0 | 0 | 59.57 | stalled 66 ms |
| `0f8670ea` | `kestrel --seed 1` | 83 | 87 | 599,919 | 0 | 0 | 18.62 |  |
| `0f8670ea` | `kestrel --seed 2` | 79 | 18 | 599,518 | 0 | 0 | 18.47 |  |
| `0f8670ea` | `kestrel --seed 3` | 82 | 15 | 599,576 | 0 | 0 | 18.29 |  |
| `0f8670ea` | `kestrel --hosts 60 --rate 12000 --seed 1` | 75 | 4 | 720,341 | 0 | 0 | 48.2 |  |
| `0f8670ea` | `kestrel --hosts 60 --rate 12000 --seed 2` | 76 | 5 | 719,278 | 4 | 0 | 52.01 |  |
| `0f8670ea` | `kestrel --hosts 60 --rate 12000 --seed 3` | 76 | 5 | 719,408 | 2 | 0 | 52.97 |  |
| `0f8670ea` | `single --against floor,redis,mooncake --seed 1` | 146 | 1 | 7,097 | 0 | 0 | 5.743 | stalled 139 ms |
| `0f8670ea` | `slice --against floor --seed 1` | 149 | 2 | 15,160 | 0 | 0 | 45.9 | stalled 168 ms |
| `0f8670ea` | `slice --against floor --seed 2` | 149 | 3 | 14,791 | 0 | 0 | 41.74 | stalled 160 ms |
| `0f8670ea` | `slice --against floor --seed 3` | 149 | 1 | 15,000 | 0 | 0 | 41.32 | stalled 146 ms |
| `0f8670ea` | `slice --rate 500` | 77 | 4 | 30,059 | 9,955 | 6,002 | 1,292 | lagged 1292 ms |
| `0f8670ea` | `slice --tokens --tls` | 77 | 4 | 15,160 | 2,980 | 0 | 251 | lagged 7.111 ms |
| `0f8670ea` | `storm --against floor,redis,mooncake --seed 1` | 144 | 2 | 748,208 | 0 | 0 | 24.42 |  |
| `0f8670ea` | `storm --against floor --seed 2` | 74 | 1 | 762,428 | 0 | 0 | 23.98 |  |
| `0f8670ea` | `storm --against floor --seed 3` | 74 | 1 | 759,666 | 0 | 0 | 23.65 |  |
| `a42bcae` | `full --seed 1` | 37 | 3 | 8,375 | 0 | 0 | 95.96 |  |
| `a42bcae` | `full --seed 2` | 37 | 3 | 8,164 | 0 | 0 | 102.4 |  |
| `a42bcae` | `full --seed 3` | 37 | 1 | 8,552 | 0 | 0 | 94.82 |  |
| `a42bcae` | `kestrel --seed 1` | 92 | 87 | 599,919 | 0 | 0 | 18.98 |  |
| `a42bcae` | `kestrel --seed 2` | 84 | 18 | 599,518 | 0 | 0 | 19.51 |  |
| `a42bcae` | `kestrel --seed 3` | 85 | 15 | 599,576 | 0 | 0 | 19.41 |  |
| `a42bcae` | `slice --seed 1` | 86 | 2 | 15,160 | 114 | 0 | 220.5 | lagged 6.97 ms |
| `a42bcae` | `slice --seed 2` | 78 | 3 | 14,791 | 54 | 0 | 176.1 | lagged 5.869 ms |
| `a42bcae` | `slice --seed 3` | 78 | 1 | 15,000 | 91 | 0 | 213.3 | lagged 6.776 ms |
| `a42bcae` | `storm --seed 1` | 38 | 2 | 543,848 | 0 | 0 | 51.71 |  |
| `a42bcae` | `storm --seed 2` | 38 | 1 | 550,680 | 0 | 0 | 51.45 |  |
| `a42bcae` | `storm --seed 3` | 38 | 1 | 564,624 | 0 | 0 | 48.15 |  |
| `955996b` | `kestrel --seed 1` | 79 | 4 | 599,919 | 20,740 | 0 | 250.3 |  |
| `955996b` | `kestrel --seed 2` | 79 | 5 | 599,518 | 31,286 | 0 | 250.3 |  |
| `955996b` | `kestrel --seed 3` | 79 | 5 | 599,576 | 40,969 | 0 | 250.5 |  |
| `f5174630` | `chat --trace agent_trace.jsonl --disk 10 --no-budgets` | 177 | 92 | 23,079 | 690 | 0 | 2,000 |  |
| `f5174630` | `cold --against floor,redis` | 116 | 19 | 1,148 | 11 | 0 | 106.5 | stalled 126 ms |
| `f5174630` | `crowd --seed 2` | 75 | 3 | 53,397 | 0 | 0 |  | lagged 7.958 ms |
| `f5174630` | `disk` | 207 | 1 | 1,935 | 0 | 0 | 325.4 |  |
| `f5174630` | `mixed --chains` | 91 | 1 | 64,497 | 0 | 0 | 8.899 |  |
| `f5174630` | `rack --seed 2` | 82 | 238 | 479,729 | 818 | 0 | 99.46 | lagged 6.045 ms |
| `f5174630` | `single --against floor --seed 2` | 72 | 48 | 4,933 | 0 | 0 | 9.993 | stalled 101 ms |
| `f5174630` | `write` | 75 | 1 |  |  |  | 768.2 | stalled 108 ms |
