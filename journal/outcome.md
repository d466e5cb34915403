# The outcome of the work since `af5ea743`

**On one machine a small fault now stays small. Calls cost about what they did, so 32 cores still cannot carry the full peak, and on separate machines the p99 missed 50 ms in every run.**
No check of the final code, `5df2003c`, found a wrong byte or an unexplained loss. Rare ways to read a removed object, or to lose one, [remain](#what-is-still-broken).

[The known issues](../docs/known-issues.md) have every open bug, and [the final checks](final-checks.md) every run on the final code.
Earlier outcomes are in [outcome-of-0.2.0.md](outcome-of-0.2.0.md) and [outcome-of-the-bug-fixes.md](outcome-of-the-bug-fixes.md). All testers and reviewers were models.

## The targets

[performance.md](../docs/performance.md) and [scaling.md](../docs/scaling.md) have each figure's runs, commit and method. The time did not allow them all on one commit. A figure is from `5df2003c`, unless another commit is named.

### No loss, and a lost ledger halts the pool

| Aim | Outcome |
| --- | --- |
| An absent holder costs the log only its own keys | [Built](receipts.md), but not for a node that fails together with every meta server |
| A drive gives up what an LRU would, and writes 1.1 bytes for each saved | [Built](what-a-drive-keeps.md). It wrote 1.10 to 1.20 in a small pool: **missed** |
| A put evicts nothing unsaved, and a new object outlives an unread one | [Built](puts-wait-for-saves.md). A new object still goes first if all the others are being read |
| A command that succeeds has done its work | Drains and `init --replace` do. A restart with less memory still moves nothing to other nodes |
| A server never founds a pool or repairs a log, and `recover` does | [Built](lost-ledger.md) |
| `src/` is 2,000 lines shorter for that | About 900: **missed.** With everything else it grew by 10,800 |
| 150,000 new seeds show no loss or wrong answer | [None did](seeds.md), but **only 86,000 ran** on the final code. A few failed other checks |

### A small fault stays small

| Scenario | Target | Measured | |
| --- | --- | --- | --- |
| `fleet --rate 25000` | Under 0.01% of survivors' reads fail, and 50 ms in every second | 0, 0.14% and 0; 20, 250 and 20 ms. The host starved the second run. `af5ea743` failed 21 to 24% of all reads, and `97b29f29` met both in three runs | **missed** in the worst run |
| `heal` | The same | 0; 17 ms. `97b29f29` had the same in three runs | met in 1 run |
| `wide` | Serves in 15 s, and no survivor's read fails | 14.2 s; 0 | met in 1 run |
| `rack` | As `fleet` | 1 of 479,825; 58 ms | **missed** |
| `starved` | 55% served, none late, recovery in 2 s | 36%, 32 late and 19.5 s, at `81d8c8af`, on a starved host | **missed** |
| `tight` | 75%, and none late | 95% and 99%, where the machine is barely short | met in 2 runs |
| `overload --puts` | 0.9 of capacity, and none late | 0.99 to 1.27 | met in 1 run |
| `slice --rate 500` | 0.9 of the most hits, and none late | 45% fail, and 5,852 are late, on a starved host | **missed** |

### The cost of a call

| Scenario | Target | Measured | |
| --- | --- | --- | --- |
| `fleet` | Under 0.1% fail, 50 ms, 24 cores | 8.2%, where it was 70 to 84; the deadline; 29.6 | **missed** |
| `fleet --scale 0.1` | 1.5 times the floor's CPU | 2.63, at `97b29f29` | **missed** |
| `storm` | 0.85 of the floor's rate; 0.48 of Redis's CPU | 0.72 to 0.75; 0.52 to 0.55, at `97b29f29` | **missed** |
| `many` | Under 0.01% fail; 100,000 puts/s; 1 KB | 51%; 30,590; 1,968 bytes, in a shorter run of `614e61ac` | **missed** |
| `kestrel` | 17 ms | 17.6, 18.2 and 18.1. `af5ea743` had 18.0 to 18.6, and the baseline 250 | **missed** |
| At 60 hosts | 40 ms | 50 to 53, where `af5ea743` had 52 to 54. **It refused 19 to 55 reads, and that had 0 to 2** | **missed** |
| `crowd`; its bystanders; `mixed` | 4; 5; 5 | 4.75; 5.7; 6.0, at `97b29f29` | **missed** |
| `chat` on the agents' trace | 1.5 times its aim | 4.2 | **missed** |

[The read's profile](lean-reads.md#what-stands-in-the-way) and [the put's](cheap-puts.md#what-stands-in-the-way) say what stands in the way. Our time in the kernel alone equals the floor's whole time.
**Not tried:** shortest first on a link, larger chunks for relays, timing every interface, and 30 million objects.

### Real size

| Aim | Target | Measured, in one run of `97b29f29` unless said | |
| --- | --- | --- | --- |
| `slice` with TLS | No failure, 50 ms, 1.5 times the CPU of tokens | 22% fail, and 3.1 times, on cores whose [cipher alone exceeds the target](tls-records.md#the-roofline) | **missed** |
| A new node | Within 1.2 times a warm one | 0.63 to 1.202, in six earlier runs | Just missed |
| `slice` | 1.25 times the floor's CPU; 1.5 times its put | 1.81; 1.78. It was not profiled | **missed** |
| `kestrel` with bf16; at 60 hosts | 14 ms; 28 | 12.8; 22.6 | met in 1 run |
| `full` with bf16 | 0.45 of Redis's and Mooncake's CPU | 0.68 and 0.74, at `81d8c8af` | **missed** |
| The GPU's path | Timed | No GPU could be had | **not measured** |

### Features, Kubernetes and the documents

| Aim | Outcome |
| --- | --- |
| vLLM 0.32 to 0.36, reasons for misses, `plan`, pins, prefetching, erasing, routing, `resize` and a C header | All are built and in the manual. [A newcomer](by-the-manual.md) used most of them with vLLM 0.32. Keeping and finding a prompt work only for vLLM |
| CI in 25 minutes | [32](ci.md), from 44: **missed** |
| A rollout goes on past dead hosts, and never takes the pool | [Built](rollouts.md), and run under real controllers. No real kubelet has run it |
| A README of about 1,200 words, sorted known issues, a split manual | Done. [A reviewer](review-of-the-last-changes.md) found three bugs that had been renamed limits, and they are bugs again |
| The worst rooms | [The store is split, and etcd has one HTTP client](rebuilding-the-worst-rooms.md). `owner_links` is not split, and four words still have two meanings |

### The final checks

| Check | Outcome |
| --- | --- |
| An independent record of calls under faults | [No wrong answer or unexplained loss](final-checks.md). On the code before, it found two losses in `resize`, which are fixed |
| The audit passes | 174 of 177 scenarios do: **missed** |
| What `af5ea743` and `217af9ec` stored | Opens whole, after a stop and after a crash |
| The models | Passed at `97b29f29`. The one that then changed passed 65,000 seeds |
| `make fuzz` | Passed at `97b29f29`, with a million inputs for each of its 17 targets. It was not repeated |
| The planted bugs | [Of 244, 227 were caught, 11 missed, 3 did not compile, and 3 did not finish. Three have since been caught, and one dropped](planted-bugs.md#on-5df2003c) |
| [Separate machines](six-hundred-machines.md) hold 50 ms through the faults | **No.** 79 ms on 192 hosts at `97b29f29`, and 250 on 487, where a bare echo took 38 and 53. The checker failed every run on late calls. 600 could not be had |

## What is still broken

- **A removed object can be read again** after a running node is cloned, an old ledger is used again, or in three narrow cases around a rollback or a recovery.
- **Objects are lost** by a node that fails together with every meta server and stays away, by a restart with less memory, and by a copy of a disk. A pin can be lost if all its holders crash.
- **A takeover among millions of objects** still [refuses reads in its first second](slow-heirs.md), and stalls puts for longer than 3 s.
- **A shortage of processors** fails more reads than it must, and makes calls late. The final code refuses more reads than `af5ea743` in `kestrel` at 60 hosts, and perhaps [on starved machines](six-hundred-machines.md). Neither was traced.
- **Puts of a crashed node's keys wait 11 s,** which [times some out](chats-timed-out-puts.md). That is the price of a new run's proving nothing.

## What each change gained by itself

*Quiet* is three runs in turns on 32 AMD cores that ran nothing else. *Busy* is a few cores of a machine that was compiling, where only large ratios mean anything. Each entry has the worse runs and the wrong guesses.

| Change | Figure | Without | With | Machine |
| --- | --- | --- | --- | --- |
| [One view for the pool](membership.md#where-it-stands) | Failed reads in `fleet --rate 25000` | 41 to 44% | 3.2 to 6.5% | Quiet |
| [Budgets for recovery](budgets.md) | Reads answered in five `tight` at once | 45 to 49% | 58 to 59% | Quiet |
| [One admission](one-admission.md) | The same | 49 to 50% | 45 to 49%: **no gain.** It ends refusals beside a fault | Quiet |
| [Counting a large read's bytes](one-admission.md#large-reads) | Timeouts in an overloaded `slice` | 135, 161 | 22, 36 | Busy |
| [The cheap takeover](cheap-takeovers.md), [resting streams](a-quiet-pool.md) and [the servers' turns](the-lookups-tail.md), **not timed apart** | Survivors' failed reads in `fleet --rate 25000` | 564 to 1,537 | 0 | Quiet |
| Resting streams and one-way reports | A meta server's cores in `wide` | 0.18 | 0.10 | Quiet |
| The servers' turns | Failed reads of 72,000 in an overloaded takeover | 2,856 to 17,651 | 987 to 7,087 | Busy |
| [No free hedge among slow servers](slow-lookups.md) | Timeouts in a part of `starved` | 22,300 to 23,700 | 12,100 to 13,600 | Busy |
| One read at a time at overloaded servers, on top of that | The same | 12,100 to 13,600 | 2,800, 4,200 | Busy |
| [A leaner read](lean-reads.md) | CPU over the floor's | 2.88 to 2.94 | 2.80 to 3.16: **no gain** | Quiet |
| [Cheaper puts](cheap-puts.md), without the parts that were taken out | Puts a second while `many` fills | 29,830 | 30,590: **no gain** | Quiet, one run each |
| [Packed entries](compact-entries.md) | The meta servers' bytes for an object | 1,032 | 541 | Busy, one run each |
| [Four threads in a meta server](meta-on-several-cores.md) | Lookups; puts, a second | 133,000; 12,700 | 319,700; 18,440 | Quiet, one run each |
| [Our own TLS records](tls-records.md#our-own-records-again) | CPU-s/GB in `slice --tokens --tls` | 3.0 to 3.4 | 2.4 to 2.6 | Quiet |
| [Taking memory at the start](a-new-nodes-memory.md) | A new node's put over a warm one's | 1.27 to 1.71 | 0.63 to 1.202 | See the entry |
| [Coding bf16](coding-bf16.md) | `kestrel`'s p99, ms | 19.0 to 19.6 | 13.0 to 13.2 | Quiet, shortened |
| | `full`'s CPU-s/GB | 0.74 to 0.75 | 0.95 to 0.99: **worse** | Quiet, shortened |
| [A drive keeps what an LRU would](what-a-drive-keeps.md) | Bytes written for each saved, on the agents' trace | 1.61 to 1.76 | 1.10 to 1.20 | Busy |
| [Puts wait for saves](puts-wait-for-saves.md) | Objects evicted unsaved beside slow flushes | 450 | 0 | Busy, one run |
| [Routing by the pool](engines-prompts.md#what-routing-gains) | The first token's p90, ms | 783 to 874 | 345 to 463 | Busy |
| [Three fixes for a slow heir](slow-heirs.md) | Failed reads of 108,000, in a takeover among 3 million objects | 1,306 to 9,803 | 454 to 929 | Busy |
| Of those, only the shared map; only the pacer; only the packing | The same | | 1,903 to 4,374; 1,011 to 2,505; 13,729 to 21,144 | Busy |
