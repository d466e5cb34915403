# The figures before `5df2003c`

These are the manual's figures on one machine, as they stood before [the runs of `5df2003c`](figures-of-5df2003c.md). "This release" is the commit that a row names, and some targets have since changed.

## Method

Every run had a virtual machine to itself, with 32 AMD EPYC cores, 128 GiB and Linux 6.18. Unless its command says otherwise, each ran at its full size and length, with the shipped defaults.
Builds and systems that are compared took turns on one machine. "Last release" is 0.1.0, and the [baseline](baseline.md) is the first build that worked. Each build ran its own benchmark program.

The tables' figures come from four commits, which differ by bug fixes. Other tenants of the host disturbed some runs, and those are reported too.
[The journal](final-figures.md) lists every run with its warnings, and those that did not finish.
The rows of `e8f6672b` are from [another machine of the same kind](costs-since-217af9ec.md), and took no turns with the rows beside them.

### How to read the tables

- Semicolons separate the runs, each of which had another seed. A target is *met* only if the worst of three runs meets it. With fewer runs, the verdict says how many.
- A failed read counts as its whole deadline, which is usually 250 ms. So a p99 of 250 says only that over 1% failed.
- CPU is the user and kernel time of servers and clients together, in seconds for each GB.
- The *floor* is a bare TCP program with no lookup and no checksum. In all these runs it sent without a copy.

## The headline: `kestrel`

120 full hosts make 10,000 reads a second for 60 s, with objects and links scaled down 1,000 times. Halfway, a holder of the hottest key is killed. The second command gives each host 2.4 times that load.
Other tenants took much processor time around the first run of `e8f6672b`.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `kestrel` | `e8f6672b` | p99 (ms) | ≤ 17 | 22.2; 18.6; 18.4 | **missed** |
|  |  | p99 after the kill (ms) | ≤ 17 | 26.8; 20; 19.1 | **missed** |
|  |  | Failed reads | 0 | 0; 0; 0 | met |
| `kestrel --hosts 60 --rate 12000` | `0f8670ea` | p99 (ms) | ≤ 45 | 48.2; 52; 53 | **missed** |
|  |  | p99 after the kill (ms) | ≤ 50 | 54.8; 66.5; 67.5 | **missed** |
|  |  | Share of reads that failed | < 0.0001 | 0; 0.00000556; 0.00000278 | met |

| `kestrel` | Commit | p50 (ms) | p99 (ms) | Failed reads | Put p50 (ms) |
| --- | --- | --- | --- | --- | --- |
| This release | `e8f6672b` | 5.05; 3.67; 3.56 | 22.2; 18.6; 18.4 | 0; 0; 0 | 36.7; 27.7; 27.1 |
| Last release | `a42bcae` | 4.02; 4.08; 3.97 | 19; 19.5; 19.4 | 0; 0; 0 | 40; 40.4; 39.1 |
| Baseline | `955996b` | 9.99; 10.4; 12.2 | 250; 250; 250 | 20,740; 31,286; 40,969 | 51.6; 54; 60.8 |

In the plots a dot is a run, and a bar reaches the worst one. [The journal](where-the-peak-goes.md) shows what each cost adds to the p99.
Small reads queue behind large ones on a link. Making the large ones give way would raise the overall p99, so it is [not done](sharing-links.md#trying-for-less-than-the-links-own-queue).

## On loopback, beside Redis and Mooncake

In `full`, 16 readers take 50 MB each, in 80 ranges. `single` has one such reader, and in `storm` 200 readers take 786 KB each.
Each system has the same 20 cores, and three turns of 10 s in a run. Redis 7.0 and Mooncake 0.3.13 took part in the first run only.

| `full` | Commit | Reads/s | p99 (ms) | CPU (s/GB) |
| --- | --- | --- | --- | --- |
| This release | `e8f6672b` | 492; 495; 504 | 62; 58.6; 58 | 0.731; 0.757; 0.748 |
| Before its last fixes | `0f8670ea` | 457; 480; 512 | 67.5; 66; 59.6 | 0.807; 0.773; 0.732 |
| Last release | `a42bcae` | 278; 271; 284 | 96; 102; 94.8 | 1.29; 1.3; 1.26 |
| Floor | `0f8670ea` | 469; 488; 513 | 51.7; 50.9; 44.4 | 0.712; 0.695; 0.679 |
| Redis | `0f8670ea` | 167 | 420 | 1.42 |
| Mooncake | `0f8670ea` | 216 | 155 | 1.38 |

| `storm` | Commit | Reads/s | p99 (ms) | CPU (s/GB) |
| --- | --- | --- | --- | --- |
| This release | `0f8670ea` | 24,930; 25,400; 25,310 | 24.4; 24; 23.6 | 0.995; 0.981; 0.987 |
| Last release | `a42bcae` | 18,110; 18,340; 18,800 | 51.7; 51.5; 48.1 | 1.37; 1.35; 1.32 |
| Floor | `0f8670ea` | 33,920; 33,790; 33,710 | 24; 25.1; 23.7 | 0.73; 0.737; 0.739 |
| Redis | `0f8670ea` | 14,450 | 93.9 | 1.67 |
| Mooncake | `0f8670ea` | 2,801 | 149 | 7.37 |

| `single` | Commit | p50 (ms) | p99 (ms) | CPU (s/GB) |
| --- | --- | --- | --- | --- |
| This release | `0f8670ea` | 4.16 | 5.74 | 0.477 |
| Floor | `0f8670ea` | 9.12 | 12.2 | 0.285 |
| Redis | `0f8670ea` | 24.9 | 51.5 | 0.654 |
| Mooncake | `0f8670ea` | 31.6 | 41.4 | 0.917 |

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `full` | `0f8670ea` | CPU over the floor's | ≤ 1.05 | 1.13; 1.11; 1.08 | **missed** |
|  |  | p99 over the floor's | ≤ 1.1 | 1.31; 1.3; 1.34 | **missed** |
|  |  | Bytes moved over bytes read | ≤ 1.01 | 1.01; 1.01; 1.01 | met |
| `full` | `0f8670ea` | CPU over Redis's | ≤ 0.5 | 0.567 | **missed** |
|  |  | CPU over Mooncake's | ≤ 0.5 | 0.584 | **missed** |
|  |  | Rate from Python over that from C++ | ≥ 0.9 | 1 | met in 1 run |
| `storm` | `0f8670ea` | Reads/s over the floor's | ≥ 0.9 | 0.735; 0.752; 0.751 | **missed** |
|  |  | p99 over the floor's | ≤ 1.25 | 1.02; 0.957; 1 | met |
| `storm` | `0f8670ea` | CPU over Redis's | ≤ 0.5 | 0.594 | **missed** |
| `single` | `0f8670ea` | p50 over the floor's |  | 0.456 |  |
| `single` | `f5174630` | The same in the worse of two runs | ≤ 0.5 | 0.555 | **missed** |
| `lookups` | `cf6c2b8b` | Four meta servers' rate over one's | ≥ 3.2 | 2.65 | **missed** |
|  |  | Lookups a core-second | ≥ 100,000 | 102,900 | met in 1 run |

- In [one run](meta-on-several-cores.md#the-figures) of `lookups --seconds 2` at `614e61ac`, four servers had 2.2 times the rate of one, at 84,300 lookups a core-second. A server of four threads had 2.4 times.
- **Loopback says nothing about network cards.** A node [sends without a copy](../docs/architecture.md#sending-without-a-copy) only in some pools, as it does here.
- **Mooncake is built for RDMA,** and TCP is its fallback. [The journal](peers.md) has the settings that each system was given.
- The machine stalled for up to 140 ms in two runs of `full`, and in both of `single`.

## At real size

`slice` has 12 hosts, objects of 40 to 400 MB, and 250 reads a second. In each run of this release the machine stalled for up to 170 ms.

| `slice` | Commit | p99 (ms) | Failed reads | Put p50 (ms) | CPU (s/GB) |
| --- | --- | --- | --- | --- | --- |
| This release | `0f8670ea` | 45.9; 41.7; 41.3 | 0; 0; 0 | 109; 116; 102 | 0.836; 0.838; 0.799 |
| Last release | `a42bcae` | 220; 176; 213 | 114; 54; 91 | 261; 222; 246 | 1.6; 1.51; 1.6 |
| Floor | `0f8670ea` | 60; 72.9; 61.8 | 0; 0; 0 | 52.8; 62.5; 53.2 | 0.407; 0.471; 0.408 |

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `slice` | `0f8670ea` | p99 (ms) | ≤ 35 | 45.9; 41.7; 41.3 | **missed** |
|  |  | p99 over the floor's | ≤ 0.5 | 0.764; 0.573; 0.669 | **missed** |
|  |  | CPU over the floor's | ≤ 1.25 | 2.05; 1.78; 1.96 | **missed** |
|  |  | Put p50 over the floor's | ≤ 1.5 | 2.07; 1.85; 1.92 | **missed** |
|  |  | Failed reads | 0 | 0; 0; 0 | met |
| `slice --rate 500` | `0f8670ea` | p99 (ms) | ≤ 50 | 1,292 | **missed** |
|  |  | Share of reads that failed | 0 | 0.331 | **missed** |
|  |  | Late calls | 0 | 6,002 | **missed** |
| `slice --tokens --tls --seconds 14` | `60b6bf61` | p99 (ms) | ≤ 50 | 252; 252; 252 | **missed** |
|  |  | Share of reads that failed | 0 | 0.3; 0.29; 0.264 | **missed** |
|  |  | Late calls | 0 | 0; 9; 6 | **missed** |
| `cold` | `f5174630` | CPU over the floor's | ≤ 1.2 | 1.84 | **missed** |
|  |  | CPU over Redis's | ≤ 0.5 | 0.632 | **missed** |
|  |  | Share of reads that failed |  | 0.00958 |  |
| `write` | `f5174630` | CPU over the floor's | ≤ 1.2 | 1.89 | **missed** |
| `local` | `cf6c2b8b` | A read's CPU over that through sockets | ≤ 0.5 | 0.658 | **missed** |
|  |  | A put's CPU over that through sockets | ≤ 0.7 | 0.694 | met in 1 run |

- **32 cores cannot carry `slice` with TLS, or at twice its rate.** With TLS the pool took 26 to 29 cores of a Zen 3 machine, on which OpenSSL's cipher alone needs about 40% of all 32. Its host held those runs up for 95 to 194 processor-seconds a round.
  At half the rate TLS takes 1.9 to 2.1 CPU-s/GB, with a p99 of 100 to 172 ms, and tokens alone 0.7, with 25 to 26 ms. The cipher is over three times as fast with AVX-512, but `slice` has not run at full size on such a machine ([journal](tls-records.md#our-own-records-again)).
  At twice the rate the benchmark itself fell over a second behind, and lateness counts from when a call was due.
- The floor sends puts without a copy, which Rangewell may not do. Puts are most of `cold` and all of `write`. Why reads failed in `cold` is not known.
- What tokens and metrics cost without TLS is smaller than these machines' noise.

### A new node

`PYTHONPATH=tests .venv/bin/python bench/scaling/new_node.py --gib 4` fills a new node with puts of 128 MB through sockets, removes them, and fills it again. `--pause 3` waits before the first put.

| | Put into new memory, p50 (ms) | Into used memory | Ratio, with a target of 1.2 |
| --- | --- | --- | --- |
| At once | 47; 37; 28 | 48; 41; 45 | 0.99; 0.90; 0.63 |
| After 3 s | 28; 43; 35 | 37; 35; 42 | 0.76; 1.202; 0.84 |
| Memory taken only as it fills, as with `--overcommit` | 54; 58; 54 | 32; 46; 31 | 1.68; 1.27; 1.71 |

Taking the memory costs one thread 0.1 s for each GB. Where the host of a virtual machine must first supply the pages it takes far longer, and a put that overtakes the thread is as slow as with `--overcommit`.

## Coded bf16 state

`--contents bf16` stores objects through [the coder](../docs/kv.md#fewer-bytes-for-bf16), and `--contents bf16-plain` is the same load without it.
The two forms took turns on 32 quiet AMD cores, with seeds 81 to 83. The runs were shortened, to 10 s for `kestrel` with its kill and 3 s for `full`, so they do not prove a target met. None had a wrong byte or a late call.

| | Plain | Coded | Target if coded |
| --- | --- | --- | --- |
| `kestrel`: `p99_ms` | 19.6, 19.0, 19.5 | **13.2, 13.1, 13.0** | 14 |
| Its `put_p50_ms` | 29.1, 28.5, 28.9 | 17.6, 17.3, 17.6 | |
| `kestrel --hosts 60 --rate 12000`: `p99_ms` | 63.1, 53.6, 52.2 | **25.2, 24.6, 24.0** | 28 |
| Its failed reads, of 120,000 | 81, 13, 16 | 0, 0, 0 | |
| `full`: CPU-s/GB | 0.75, 0.75, 0.74 | **0.99, 0.97, 0.95** | 0.45 of Redis's and Mooncake's: **missed** |
| Its reads a second | 489, 491, 508 | 370, 387, 392 | |

Coding helps where links are the limit, and costs where processors are, as on loopback. In the first coded run of `full`, during which the machine stalled for 73 ms, Redis took 1.32 CPU-s/GB and Mooncake 1.26.
The figures are in `bench/results/bf16-ae9c1a77.jsonl`.

## Failures and restarts

A *survivor* is an object that still has a replica on a live node. Without etcd, puts fail, and a key that was never stored is *unavailable* and not a miss.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `failover` | `cf6c2b8b` | Failed reads | 0 | 1 | **missed** |
|  |  | Affected reads' p99 (ms) | ≤ 50 | 34.9 | met in 1 run |
|  |  | Longest outage of puts (s) | ≤ 3 | 2.5 | met in 1 run |
|  |  | Longest repair (s) | ≤ 15 | 18.9 | **missed** |
| `outage` | `cf6c2b8b` | Share of survivors' reads that failed | < 0.0001 | 0 | met in 1 run |
|  |  | Their p99 (ms) | ≤ 50 | 16.6 | met in 1 run |
|  |  | Puts resume after etcd (s) | ≤ 5 | 0.15 | met in 1 run |
| `rack` | `cf6c2b8b` | Share of survivors' reads that failed | < 0.0005 | 0.0186 | **missed** |
|  |  | Their p99 in the worst second (ms) | ≤ 100 | 251 | **missed** |
| `rack --seed 2` | `f5174630` | Share of survivors' reads that failed | < 0.0005 | 0.00163 | **missed** |
|  |  | Their p99 in the worst second (ms) | ≤ 100 | 250 | **missed** |
| `upgrade` | `cf6c2b8b` | Share of objects kept | ≥ 0.999 | 1 | met in 1 run |
|  |  | Share of reads that failed | < 0.005 | 0 | met in 1 run |
|  |  | A node of 32 GiB is away for (s) | ≤ 5 | 0.243 | met in 1 run |

A node gets 6 s to reconnect before its replicas are rebuilt, and repairs give way to reads. Both count in the time of a repair.
Other tenants took processor time during both runs of `rack`, and most of its failures were refusals as *busy*.
`rack` meets both targets in [one run](../bench/results/large-614e61ac.txt) of `614e61ac`, though other tenants disturbed that too: 5 of the survivors' 478,644 reads failed, and their worst second's p99 was 51 ms. So does `heal`, with none of 265,512, and 17 ms.

## Crowds and mixed sizes

In `crowd`, 400 hosts read the same cold 4 MB at once. Both runs warned that the benchmark lagged, and other tenants took much processor time during the first.
In `mixed`, reads of 40 KB share their links with reads and puts of 40 MB.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `crowd` | `cf6c2b8b` | The last reader's wait over an idle read's | ≤ 4 | 8.78 | **missed** |
|  |  | Bystanders' p99 over that before | ≤ 5 | 21.9 | **missed** |
|  |  | Failed reads | 0 | 0 | met in 1 run |
| `crowd --seed 2` | `f5174630` | The last reader's wait over an idle read's | ≤ 4 | 4.78 | **missed** |
|  |  | Bystanders' p99 over that before | ≤ 5 | 5.4 | **missed** |
|  |  | Failed reads | 0 | 0 | met in 1 run |
| `mixed` | `cf6c2b8b` | Small reads' p99 over that alone | ≤ 5 | 6.34 | **missed** |
| `mixed --chains` | `f5174630` | Small reads' p99 over that alone | ≤ 5 | 7.17 | **missed** |

## Distance, sick nodes and shortage

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `zones` | `cf6c2b8b` | A lone read's time over bare TCP's | ≤ 1.2 | 1.94 | **missed** |
|  |  | The same beside a light reader | ≤ 1.2 | 2.49 | **missed** |
|  |  | A lone put's time over bare TCP's | ≤ 1.2 | 1.17 | met in 1 run |
|  |  | The same beside a light reader | ≤ 1.5 | 1.95 | **missed** |
|  |  | p99 under load (ms) | ≤ 30 | 24.4 | met in 1 run |
|  |  | Failed reads | 0 | 0 | met in 1 run |
| `limp` | `cf6c2b8b` | Affected reads' p99 over that before | ≤ 2 | 1.45 | met in 1 run |
|  |  | Puts' p99 over that before | ≤ 2 | 1.25 | met in 1 run |
|  |  | Long reads' mean over that before | ≤ 1.3 | 1.56 | **missed** |
|  |  | Affected reads that failed | 0 | 0 | met in 1 run |
| `overload` | `cf6c2b8b` | Hits/s over capacity | ≥ 0.9 | 1.02 | met in 1 run |
|  |  | Refusals' p99 (ms) | ≤ 10 | 1 | met in 1 run |
| `overload --puts` | `cf6c2b8b` | Hits/s over capacity at 1× load | ≥ 0.9 | 0.982 | met in 1 run |
|  |  | The same at 2× | ≥ 0.9 | 0.961 | met in 1 run |
|  |  | The same at 4× | ≥ 0.9 | 0.807 | **missed** |
|  |  | Puts stored over those at 1× | ≥ 0.5 | 0.527 | met in 1 run |
| `starved` | `cf6c2b8b` | Share of reads served in the shortage | ≥ 0.55 | 0.0904 | **missed** |
|  |  | Recovery (s) | ≤ 2 | 19.8 | **missed** |
|  |  | Late calls | 0 | 230 | **missed** |

The machine is too small for `starved`: it served only 56% of the reads before the shortage began.

**`crowd`, `zones` and `limp` should also be no worse than in the last release, and that was not measured.** [Earlier builds](earlier-performance.md) did better in the first two, on other machines or in shorter runs.

## Chat traffic and disks

`chat` plays Mooncake's synthetic trace, and a trace of coding agents that is drawn from [kv-cache-tester](https://github.com/callanjfox/kv-cache-tester). A request's *aim* is 10 ms plus five times its time on an idle link.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `chat`, synthetic | `cf6c2b8b` | Hits over an ideal LRU's | ≥ 1.3 | 1.33 | met in 1 run |
|  |  | p99 of waits over their aims | ≤ 1 | 1.19 | **missed** |
| `chat`, agents | `cf6c2b8b` | Hits over an ideal LRU's | ≥ 1.8 | 1.81 | met in 1 run |
|  |  | p99 of waits over their aims | ≤ 1 | 3.96 | **missed** |
| `chat --disk 10`, synthetic | `cf6c2b8b` | Hits over an unbounded cache's | ≥ 0.9 | 0.988 | met in 1 run |
|  |  | The same at 3 drive writes a day |  | 0.87 |  |
|  |  | The same at 1 |  | 0.532 |  |
|  |  | p99 of waits over their aims | ≤ 1.5 | 3.63 | **missed** |
|  |  | Bytes written over bytes saved | ≤ 1.1 | 1.23 | **missed** |
| `chat --disk 10`, agents | `f5174630` | Hits over an unbounded cache's | ≥ 0.9 | 0.895 | **missed** |
|  |  | p99 of waits over their aims | ≤ 1.5 | 15.2 | **missed** |
|  |  | Bytes written over bytes saved | ≤ 1.1 | 1.46 | **missed** |

In [one run](../bench/results/large-614e61ac.txt) of `614e61ac`, the agents' trace had 1.86 times an ideal LRU's hits, and a p99 of 4.46 times the aims. Of its puts 0.26% failed, nearly all by timing out, for a cause that is not known.

With disks, 3% of the agents' requests failed. That trace was not measured with budgets for wear.

`disk` reads 16 GiB from one virtual drive. `fio` ran at up to 3,600 MB/s on other machines of the same kind, so do not take this run to show that Rangewell is the faster.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `disk` | `f5174630` | Rate (MB/s) |  | 3,181 |  |
|  |  | Rate over fio's | ≥ 0.9 | 1.66 | met in 1 run |
|  |  | Bytes read over bytes delivered | ≤ 1.1 | 1.01 | met in 1 run |
|  |  | p99 of reads from memory over that alone | ≤ 1.25 | 2.42 | **missed** |
|  |  | Failed reads |  | 0 |  |

## The whole fleet on 32 cores

`fleet` runs 600 nodes, 600 clients, 16 meta servers and etcd on [one machine](../docs/performance.md#method). `wide` runs 2,000 nodes under a light load, and then kills a third of them.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `fleet` | `cf6c2b8b` | p99 (ms) | ≤ 50 | 252 | **missed** |
|  |  | Share of reads that failed | < 0.001 | 0.552 | **missed** |
|  |  | Byte hit rate | ≥ 0.99 | 0.247 | **missed** |
| `wide` | `cf6c2b8b` | A meta server's cores | ≤ 0.1 | 0.391 | **missed** |
|  |  | Share of survivors' reads that failed | 0 | 0.802 | **missed** |

**At that commit both used up the machine's processors,** and both runs warned that the benchmark lagged. [One run each](../bench/results/large-614e61ac.txt) of `614e61ac`, with `--seconds 30`, did better:

- `fleet` still uses up the processors, and 18% of its reads fail, nearly all as *busy*. The nodes take 12 cores, the clients 11 and the meta servers 5.
- `wide` serves 12.7 s after its first node is launched. Its nodes take 0.9 cores in all, and no survivor's read fails.

At half of `fleet`'s rate the machine has processors to spare. This is `bench/machines/time_table.py run fleet --rate 25000 --seconds 30` at `614e61ac`, with seeds 81 to 83. Halfway, six nodes and a meta server are killed.

| Figure | Target | Each run |
| --- | --- | --- |
| p99 (ms) | ≤ 50 | 10.2; 8.9; 9.3 |
| p99 in the worst second, which is the takeover's (ms) | ≤ 50 | 27.8; 21.8; 24.9 |
| Share of reads that failed | < 0.0001 | 0.000032; 0.000081; 0.000024 |
| Survivors' reads that failed | | 0; 0; 0 |

[The journal](where-the-time-goes.md#600-hosts-on-32-cores-with-a-cheap-takeover) has each phase of a read, and each role's processor time.

## How many objects a pool can hold

The ledger sets no limit. Memory does, in the meta servers and in the nodes. `many` fills 16 nodes and 8 meta servers with 5 million objects of 1-8 KB, each with two replicas.
It then offers 30,000 puts and 30,000 reads a second, and kills a meta server.

| Command | Commit | Figure | Target | Each run | Verdict |
| --- | --- | --- | --- | --- | --- |
| `many` | `cf6c2b8b` | Objects held at the end |  | 6,027,937 |  |
|  |  | All roles' memory for each beyond its own bytes | ≤ 1,500 | 2,092 | **missed** |
|  |  | Puts/s while filling | ≥ 100,000 | 35,280 | **missed** |
|  |  | p99 in the worst second (ms) | ≤ 50 | 251 | **missed** |
|  |  | Share of reads that failed | < 0.0001 | 0.307 | **missed** |
|  |  | Share of puts that failed | 0 | 0.48 | **missed** |
|  |  | Longest outage of puts (s) | ≤ 3 | 61 | **missed** |
| `many --objects 30000000` |  | Longest outage of puts (s) | ≤ 3 |  | **not measured** |

**32 cores hold that many objects, but cannot serve that load.** Puts failed or were slow from the first second, so the run does not show what a takeover costs at this size. Other tenants also took some of the machine's processor time.

| Limit | Size |
| --- | --- |
| The meta servers' memory | About 500 bytes for each object with a key of 32 bytes, the standby's copy included, which is 0.5 GB a million. It is spread over the servers, so leave each room for its share of a dead one's |
| A node's memory outside `--memory` | About 400 bytes for each small replica. Past 32 MiB plus a 32nd of `--memory`, keys and tables take up to half of `--memory` itself |
| A node's pages | A replica takes whole pages. They have 128 bytes, and double with the node from 256 GiB |

**A takeover's work grows with the objects.** Each node lists its replicas of the shards that move, and again when a returning server takes them back. Leave the nodes spare processor time for it.
With a million objects at a third of that load, [an earlier build](round-figures-06aa7d1.md) stopped puts for 2.6 to 2.8 s after a kill, and failed no read.
**With 12 million, reads failed from 2 s after the kill until the run ended 28 s later,** and puts were out for 31 s. Of all the run's reads 18% failed, and the p99 before the kill was 8 to 10 ms.
That is [one run](compact-entries.md#twelve-million-objects) of `many --objects 12000000 --seconds 40 --rate 10000` at `614e61ac`. It filled at 26,700 puts a second, and took 1,037 bytes for each object beyond its own, of which the meta servers had 430.
