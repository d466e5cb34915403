# The outcome of 0.2.0

**The features are built, and most targets for speed are missed.** No run returned a wrong byte. The p99 did not hold on 487 separate machines, and 600 could not be had.
Nothing has run on a GPU, since none was ever free.

## Each target beside its figure

A range is three runs, and a single figure is one. [docs/performance.md](../docs/performance.md) and [docs/scaling.md](../docs/scaling.md) have every lesser target, and [final-figures.md](final-figures.md) every run.
The figures come from `cf6c2b8b`, `0f8670ea` and `f5174630`, and not from one final commit. Only the last has the final code.

| Scenario | Target | Measured | |
| --- | --- | --- | --- |
| [600 machines](six-hundred-machines.md) | p99 of 50 ms, and 0.1% fail | 61 ms and 0.26% on 487. 50 ms is passed at 0.85 times the load, not 1.5 | **missed** |
| Their fault test | The checker passes | 1 and 3 late reads in 4 million. It took over fewer shards than the test on 192 | **failed twice** |
| `kestrel` | p99 of 17 ms | 18.3 to 18.6, from 19.0 to 19.5 | **missed** |
| The peak | 45 ms, and 50 after a kill | 48 to 53, and 55 to 68 | **missed** |
| `full` | CPU of 1.05 times the floor's, and half the peers' | 1.08 to 1.13, and 0.58. It fell from 1.3 s/GB to 0.8 | **missed** |
| `storm` | 0.9 of the floor's rate | 0.74 to 0.75. It rose from 18,000 reads/s to 25,000 | **missed** |
| `single` | Half the floor's p50 | 0.46 and 0.56 | **missed** |
| `slice` | p99 of 35 ms | 41 to 46, from 176 to 220 | **missed** |
| With TLS, or at twice the rate | No failure | 20% and 33% fail | **missed** |
| `cold`, `write` | CPU of 1.2 times the floor's | 1.84 and 1.89 | **missed** |
| `local` | 0.5 and 0.7 of the CPU of sockets | 0.66 for reads, 0.69 for puts | **missed**, met |
| `fleet` | 0.1% fail | 55% | **missed** |
| `starved` | 55% served | 9%, with 230 late calls | **missed** |
| `overload`, and with `--puts` | Goodput of 0.9 | 1.02, and 0.81 | met, **missed** |
| `mixed` | Small reads slow by 5 times | 6.3, and 7.2 with chains | **missed** |
| `failover` | No failure, puts in 3 s, repairs in 15 | One, 2.5 s, 18.9 s | **missed** but for puts |
| `crowd`, `zones`, `limp` | No worse | Not run beside 0.1.0. The first two look worse | **not shown** |
| `lookups` | 100,000 a core-second, scaling by 3.2 | 102,900, and 2.65 | met, **missed** |
| `chat` | Hits of 1.3 and 1.8 times an LRU's; p99 within its aim | 1.33 and 1.81; 1.2 and 4.0 times the aim | met; **missed** |
| `many` | 30,000 puts/s at 5 and 30 million objects | At 5 million, 48% of puts and 31% of reads fail. 30 million never ran | **missed** |
| `outage` | Reads outlast etcd | None failed, with a p99 of 17 ms | met |
| `rack` | 0.05% of survivors' reads fail | 1.9% and 0.16%, on a busy host | **missed** |
| `wide` | 0.1 core for a meta server, and no failure | 0.39, and 80% fail | **missed** |
| `upgrade` | 99.9% kept, away for 5 s | All, 0.24 s | met |
| `disk` | 0.9 of `fio`; memory's p99 grows by 1.25 | 3.2 GB/s, above a slow run of `fio`; 2.4 | met; **missed** |
| `chat --disk 10` | 0.9 of an unbounded cache's hits | 0.988, and 0.895 for agents | met, **missed** |
| [Engines](../docs/engine-results.md#measurements), on an earlier build | A hit in half a peer's time; a miss costs 3% | 0.78 of Mooncake's; 6% | **missed** |
| The control plane | Smaller | `src/meta` grew from 7,900 lines to 10,800 | **missed** |
| [CI](ci.md#what-the-rounds-take) | 20 minutes | See there | **missed** |

Three things that were asked for are not in the product. Puts are [not forwarded](put-paths.md) by the writer's node, and do not use the transports' seam. There are still two HTTP clients and two resolvers. `bench/` still starts pools in several ways.
The disks were never compared with Mooncake's SSD offload.

## The last checks

| Check | Result |
| --- | --- |
| [The audit](../tests/audit/results/) | 5 of 167 scenarios failed at `0f8670ea`. On the final code 52 ran, and 2 failed. None got a wrong byte or a dead version |
| [Seeds](seeds.md#the-long-run) | 17 of 134,600 failed. 90,400 were ordinary ones, of the 150,000 that were wanted |
| [Planted bugs](seeds.md#the-planted-bugs) | 118 of 123 were caught. One of the five is a read that goes on receiving after its call |
| [Fuzzing](seeds.md#fuzzing) | One finding, which is fixed. It ran before the last fixes |
| `chaos --disks` | Passed for 30 minutes at `0f8670ea`, at a sixteenth of its load |
| [A bare Debian](bare-debian.md) | The wheel works. The README lacked two steps. A build from source was stopped a third of the way |

## Open bugs

The [README](../README.md#known-issues) lists those that lose objects or answer wrongly:

- A removed object can come back after mishaps of the ledger. Two such cases cannot be won, and a third could be.
- A sound disk is emptied once its node has run without it for 15 s.
- An object expired 81 ms early in one seed.
- An engine gives wrong tokens if its weights change by a road that the connector cannot see.

[docs/known-issues.md](../docs/known-issues.md) has all the others. Many have no test. Two results could hide a loss, since those scenarios keep no record: 11 failed reads in `cold`, and the misses in an overloaded `slice`.
The long run of seeds found one more loss in the newest code, and the last tester two. All three are fixed. Expect more, above all where disks, drains and quotas meet.

## What limits the p99

- **While processors are free, the reader's link does.** At peak it is 72% full both ways, and the reads alone would give 24 ms. [Puts add the most](where-the-peak-goes.md), and then requests that wait behind data.
- **On small machines, processor time does.** A small read costs about 480 µs, where a bare program takes 160. That is why `fleet` and `starved` collapse on 32 cores.
- **On 487 machines,** the meta servers' machines were saturated, and 85% of the failures came from the 24 hosts that their neighbours starved. We cannot say what the pool's size adds.

## What limits the hit rate

Capacity, and with disks their wear. On the synthetic trace a disk with no budget gives 0.99 of an unbounded cache's hits. At three drive writes a day it gives 0.87, and at one 0.53.

## What we would redesign next

None of these has been tried.

1. **The small read.** The kernel takes 225 µs of it, and halving our allocations gained only 3%. So it needs fewer wakings and fewer lookups.
2. **What a disk admits.** Under a budget, write only what has been read again, or belongs to a prefix that has.
3. **Heartbeats.** Every node talks to every meta server, so 2,000 idle nodes took 19 cores. One server could answer for a node, and each node should have a random phase.
4. **Disks with names of their own in the log.** The pool could then wait for a disk as it does for a node, and would need none of the rules that guess from addresses.
5. **Seeds that keep their meaning.** Any change to the protocol gives every seed another run, so an open failure vanishes and a new one may enter CI. A failing seed should be shrunk to a list of faults and calls, and kept as a story.
