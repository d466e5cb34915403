# The figures of `5df2003c`

[docs/performance.md](../docs/performance.md) and [docs/scaling.md](../docs/scaling.md) give each target beside its figure. This entry has every run on one machine.

## Method

The aim was one set of figures from one commit. All the scenarios take over three hours for three seeds each, and there were two, of which under one came after the last fix. So there were four sittings, each on a new virtual machine with 32 AMD EPYC cores, 128 GiB and Linux 6.18.

1. `97b29f29` ran `fleet --rate 25000` and `heal`, which had to pass before machines were borrowed.
2. `97b29f29` ran scenarios that the fixes then under way were least likely to change.
3. `81d8c8af` ran `starved`, and the other systems again.
4. `5df2003c` took turns with `af5ea743` and `955996b`, and then ran one seed of as many large scenarios as fitted.

The files in `bench/results/` are extracts with four digits, and no record was kept. `host_wait_s` is how long the machine's processors waited for the host's, in all. Over 100 s spoils a run, and such runs are reported like the others.
`cores` is the sum of `cores_used` without the benchmark's own. The file of `614e61ac` is copied from `large-614e61ac.txt`.

## What went wrong

- **`limp` broke `repairs_needed` seven times,** where `cf6c2b8b` had not. The four examples that were kept are at 27 to 28.5 s, while the first sick node's link is throttled. It was not traced.
- **`starved` had 32 late calls,** on a host that held processors back for 141 s. Ten reads missed unfairly by the benchmark's count, and the checker allowed them.
- **Mooncake 0.3.15 did not start in the second sitting.** It links `libmlx5`, which 0.3.13 did not, and which Debian has in `ibverbs-providers`. So those runs have no figures for it, and each spent about 25 s waiting for it.
  `make bench` still installs 0.3.13, because the engines' benchmarks have not run with the newer one.
- **Mooncake's newer transport did not start.** With `MC_USE_TENT=1` and our other settings, it says `Failed to construct Transfer Engine instance: InvalidArgument`. The rest of that line was cut off.
  Afterwards, the same start of a line ended in `No available IP address` in a network namespace that had only loopback, and a lone client stored and read an object where the host had another address. So the fault is probably in our set-up, and its speed is unknown.
  In that namespace it starts if `MC_TENT_CONF` names a file that sets `rpc_server_hostname` to `127.0.0.1`. Try that next.
- **`slice` with TLS failed 22% of its reads.** `60b6bf61` had not met the target either. These processors lack AVX-512.
- **`failover` failed one read by a timeout,** as it did at `cf6c2b8b`.
- **`local` costs more for a put through shared memory than through sockets,** 1.12 times in one turn of 10 s. It was not profiled.
- **`fleet --rate 25000` missed its target on `5df2003c`, in one run of three.** The host held processors back for 664 s in that run, and 2,089 reads were refused. The other two, and the three of `97b29f29`, failed no survivor's read. It was not repeated.
- **At `--hosts 60 --rate 12000`, `kestrel` refuses more reads than `af5ea743`:** 55, 19 and 41 against 0, 2 and 1, for a p99 that is 1 to 2 ms lower. Which change did that is not known.
- **`slice --rate 500` still collapses,** with 5,852 late calls, on a host that held processors back for 341 s. Of its failures, 2,420 were misses. Its 113 refused puts may explain most, but `slice` has no checker of misses.

## Not run

`zones`, `upgrade`, `disk`, `chat --disk`, `mixed --chains`, plain `overload` and `many` keep an older build's figures. `many --objects 30000000` has never run.
Most scenarios had one seed, and no rate between 250 and 500 was tried for `slice`.

## Every run

| Commit | Command | Seconds | Waited for the host, s | Reads | Failures | Wrong | Late | p99, ms | Warnings and broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `97b29f29` | `fleet --rate 25000 --seed 1` | 135 | 47 | 1,500,047 | 40 | 0 | 0 | 9.187 |  |
| `97b29f29` | `fleet --rate 25000 --seed 2` | 112 | 56 | 1,498,569 | 96 | 0 | 0 | 8.431 |  |
| `97b29f29` | `fleet --rate 25000 --seed 3` | 111 | 36 | 1,499,029 | 39 | 0 | 0 | 8.047 |  |
| `97b29f29` | `heal --seed 1` | 78 | 1 | 299,690 | 10,532 | 0 | 0 | 250.4 |  |
| `97b29f29` | `heal --seed 2` | 77 | 1 | 300,127 | 10,796 | 0 | 0 | 250.3 |  |
| `97b29f29` | `heal --seed 3` | 78 | 1 | 300,072 | 10,866 | 0 | 0 | 250.4 |  |
| `97b29f29` | `full --rounds 1 --against floor,redis,mooncake,python --seed 1` | 91 | 18 | 4,848 | 0 | 0 | 0 | 53.21 |  |
| `97b29f29` | `full --rounds 1 --against floor,redis,mooncake,python --seed 2` | 85 | 18 | 4,991 | 0 | 0 | 0 | 55.82 | stalled 92 ms |
| `97b29f29` | `full --rounds 1 --against floor,redis,mooncake,python --seed 3` | 85 | 96 | 4,614 | 0 | 0 | 0 | 56.26 | stalled 99 ms |
| `97b29f29` | `storm --rounds 1 --against floor,redis,mooncake --seed 1` | 72 | 24 | 216,630 | 0 | 0 | 0 | 26.71 |  |
| `97b29f29` | `storm --rounds 1 --against floor,redis,mooncake --seed 2` | 72 | 26 | 213,974 | 0 | 0 | 0 | 27.62 |  |
| `97b29f29` | `storm --rounds 1 --against floor,redis,mooncake --seed 3` | 72 | 28 | 219,096 | 0 | 0 | 0 | 27.06 |  |
| `97b29f29` | `single --rounds 1 --against floor,redis,mooncake --seed 1` | 70 | 1 | 2,259 | 0 | 0 | 0 | 5.923 | stalled 102 ms |
| `97b29f29` | `full --rounds 1 --contents bf16 --against redis,mooncake --seed 1` | 59 | 41 | 3,934 | 0 | 0 | 0 | 57.83 |  |
| `97b29f29` | `MC_USE_TENT=1 full --rounds 1 --against mooncake --seed 1` | 45 | 9 | 4,856 | 0 | 0 | 0 | 55.94 |  |
| `97b29f29` | `slice --against floor --seed 1` | 160 | 15 | 15,160 | 0 | 0 | 0 | 37.68 | stalled 168 ms |
| `97b29f29` | `slice --tokens --tls --seed 1` | 75 | 78 | 15,160 | 3,344 | 0 | 0 | 250.8 | lagged 7.279 ms |
| `97b29f29` | `slice --tokens --seed 1` | 79 | 4 | 15,160 | 0 | 0 | 0 | 36.75 |  |
| `97b29f29` | `kestrel --contents bf16 --seed 1` | 85 | 7 | 600,277 | 0 | 0 | 0 | 12.77 |  |
| `97b29f29` | `kestrel --hosts 60 --rate 12000 --contents bf16 --seed 1` | 79 | 6 | 720,207 | 0 | 0 | 0 | 22.62 |  |
| `97b29f29` | `fleet --scale 0.1 --against floor --seconds 20 --seed 1` | 55 | 0 | 100,123 | 40 | 0 | 0 | 1.969 |  |
| `97b29f29` | `crowd --seed 1` | 76 | 1 | 53,456 | 0 | 0 | 0 | 1,570 | lagged 8.106 ms |
| `97b29f29` | `mixed --seed 1` | 92 | 0 | 64,431 | 0 | 0 | 0 | 5.002 |  |
| `97b29f29` | `limp --seed 1` | 109 | 2 | 360,021 | 1,247 | 0 | 0 | 31.34 | `repairs_needed` 7 |
| `97b29f29` | `failover --seed 1` | 169 | 1 | 280,825 | 1 | 0 | 0 | 20.99 |  |
| `97b29f29` | `outage --seed 1` | 106 | 3 | 449,510 | 108,537 | 0 | 0 | 250.0 |  |
| `97b29f29` | `cold --rounds 1 --against floor,redis --seed 1` | 46 | 1 | 402 | 0 | 0 | 0 | 81.08 | stalled 146 ms |
| `97b29f29` | `write --rounds 1 --seed 1` | 34 | 0 |  |  | 0 |  | 731.7 | stalled 119 ms |
| `97b29f29` | `local --rounds 1 --seed 1` | 48 | 0 | 2,752 | 0 | 0 | 0 | 5.042 |  |
| `97b29f29` | `lookups --seed 1` | 112 | 1 |  | 0 | 0 |  | 46.03 |  |
| `81d8c8af` | `starved --seed 1` | 155 | 141 | 2,999,576 | 788,937 | 0 | 32 | 250.0 | lagged 19 ms; `on_time` 32 |
| `81d8c8af` | `full --rounds 1 --against floor,redis,mooncake,python --seed 1` | 68 | 1 | 4,813 | 0 | 0 | 0 | 54.9 | stalled 86 ms |
| `81d8c8af` | `storm --rounds 1 --against floor,redis,mooncake --seed 1` | 55 | 1 | 231,773 | 0 | 0 | 0 | 26.46 |  |
| `81d8c8af` | `MC_USE_TENT=1 full --rounds 1 --against mooncake --seed 1` | 15 | 2 | 5,043 | 0 | 0 | 0 | 53.24 |  |
| `81d8c8af` | `full --rounds 1 --contents bf16 --against redis,mooncake --seed 1` | 42 | 1 | 3,887 | 0 | 0 | 0 | 59.95 | stalled 73 ms |
| `81d8c8af` | `single --rounds 1 --against floor,redis,mooncake --seed 1` | 58 | 0 | 1,812 | 0 | 0 | 0 | 8.138 | stalled 147 ms |
| `81d8c8af` | `chat --trace synthetic_trace.jsonl --seed 1` | 36 | 1 | 35,937 | 0 | 0 | 0 | 45.72 |  |
| `81d8c8af` | `full --rounds 1 --against floor,redis,mooncake,python --seed 2` | 68 | 2 | 4,697 | 0 | 0 | 0 | 54.08 | stalled 73 ms |
| `af5ea743` | `kestrel --seed 1` | 92 | 9 | 599,919 | 0 | 0 | 0 | 18.04 |  |
| `5df2003c` | `kestrel --seed 1` | 82 | 2 | 599,919 | 0 | 0 | 0 | 17.55 |  |
| `955996b` | `kestrel --seed 1` | 78 | 1 | 599,919 | 21,267 | 0 | 0 | 250.3 |  |
| `af5ea743` | `kestrel --seed 2` | 82 | 1 | 599,518 | 0 | 0 | 0 | 18.63 |  |
| `5df2003c` | `kestrel --seed 2` | 81 | 4 | 599,518 | 0 | 0 | 0 | 18.16 |  |
| `955996b` | `kestrel --seed 2` | 77 | 1 | 599,518 | 32,519 | 0 | 0 | 250.4 |  |
| `af5ea743` | `kestrel --seed 3` | 80 | 0 | 599,576 | 0 | 0 | 0 | 18.19 |  |
| `5df2003c` | `kestrel --seed 3` | 81 | 1 | 599,576 | 0 | 0 | 0 | 18.1 |  |
| `955996b` | `kestrel --seed 3` | 77 | 2 | 599,576 | 40,729 | 0 | 0 | 250.4 |  |
| `af5ea743` | `fleet --rate 25000 --seed 1` | 116 | 1 | 1,500,047 | 311,373 | 0 | 0 | 251.0 | lagged 10.11 ms |
| `5df2003c` | `fleet --rate 25000 --seed 1` | 105 | 1 | 1,500,047 | 22 | 0 | 0 | 6.461 |  |
| `af5ea743` | `fleet --rate 25000 --seed 2` | 106 | 1 | 1,498,569 | 357,722 | 0 | 0 | 251.1 | lagged 9.962 ms |
| `5df2003c` | `fleet --rate 25000 --seed 2` | 128 | 664 | 1,498,569 | 2,214 | 0 | 0 | 55.01 | lagged 13.47 ms |
| `af5ea743` | `fleet --rate 25000 --seed 3` | 126 | 308 | 1,499,029 | 353,335 | 0 | 0 | 251.1 | lagged 13.37 ms |
| `5df2003c` | `fleet --rate 25000 --seed 3` | 106 | 1 | 1,499,029 | 42 | 0 | 0 | 7.023 |  |
| `af5ea743` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 1` | 45 | 2 | 359,544 | 0 | 0 | 0 | 53.78 |  |
| `5df2003c` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 1` | 46 | 2 | 359,544 | 55 | 0 | 0 | 52.74 |  |
| `af5ea743` | `full --rounds 1 --seed 1` | 15 | 0 | 5,130 | 0 | 0 | 0 | 60.75 |  |
| `5df2003c` | `full --rounds 1 --seed 1` | 15 | 0 | 5,426 | 0 | 0 | 0 | 51.0 |  |
| `af5ea743` | `storm --rounds 1 --seed 1` | 15 | 0 | 223,748 | 0 | 0 | 0 | 25.7 |  |
| `5df2003c` | `storm --rounds 1 --seed 1` | 15 | 0 | 229,039 | 0 | 0 | 0 | 25.44 |  |
| `af5ea743` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 2` | 45 | 0 | 359,933 | 2 | 0 | 0 | 52.2 |  |
| `5df2003c` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 2` | 45 | 0 | 359,933 | 19 | 0 | 0 | 50.36 |  |
| `af5ea743` | `full --rounds 1 --seed 2` | 15 | 0 | 5,040 | 0 | 0 | 0 | 57.73 |  |
| `5df2003c` | `full --rounds 1 --seed 2` | 15 | 0 | 5,027 | 0 | 0 | 0 | 53.47 |  |
| `af5ea743` | `storm --rounds 1 --seed 2` | 15 | 0 | 219,095 | 0 | 0 | 0 | 26.81 |  |
| `5df2003c` | `storm --rounds 1 --seed 2` | 15 | 0 | 222,610 | 0 | 0 | 0 | 26.04 |  |
| `af5ea743` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 3` | 45 | 1 | 359,811 | 1 | 0 | 0 | 52.21 |  |
| `5df2003c` | `kestrel --hosts 60 --rate 12000 --seconds 30 --seed 3` | 46 | 1 | 359,811 | 41 | 0 | 0 | 49.95 |  |
| `af5ea743` | `full --rounds 1 --seed 3` | 15 | 0 | 5,214 | 0 | 0 | 0 | 56.37 |  |
| `5df2003c` | `full --rounds 1 --seed 3` | 15 | 0 | 5,337 | 0 | 0 | 0 | 50.48 |  |
| `af5ea743` | `storm --rounds 1 --seed 3` | 15 | 0 | 233,072 | 0 | 0 | 0 | 25.38 |  |
| `5df2003c` | `storm --rounds 1 --seed 3` | 15 | 0 | 234,810 | 0 | 0 | 0 | 24.91 |  |
| `5df2003c` | `time_table.py run fleet --seed 1` | 120 | 0 | 2,999,576 | 246,201 | 0 | 0 | 250.0 | lagged 18.12 ms |
| `5df2003c` | `wide --phases --seed 1` | 91 | 11 | 29,829 | 563 | 0 | 0 | 250.0 |  |
| `5df2003c` | `rack --seed 1` | 80 | 11 | 479,914 | 64 | 0 | 0 | 28.07 |  |
| `5df2003c` | `overload --puts --seed 1` | 116 | 1 | 1,301,185 | 644,857 | 0 | 0 | 250.0 |  |
| `5df2003c` | `tight --seed 1` | 80 | 0 | 564,847 | 28,583 | 0 | 0 | 250.0 | stalled 65 ms, lagged 38.81 ms |
| `5df2003c` | `slice --rate 500 --seed 1` | 87 | 341 | 30,059 | 13,583 | 0 | 5,852 | 1,788 | stalled 150 ms, lagged 1788 ms |
| `5df2003c` | `heal --seed 1` | 79 | 16 | 299,690 | 10,492 | 0 | 0 | 250.3 |  |
| `5df2003c` | `chat --trace agent_trace.jsonl --seed 1` | 177 | 8 | 23,079 | 0 | 0 | 0 | 731.4 |  |
| `5df2003c` | `tight --seed 2` | 77 | 0 | 564,634 | 4,298 | 0 | 0 | 103.1 | stalled 57 ms, lagged 16.79 ms |
