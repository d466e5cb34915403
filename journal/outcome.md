# The outcome of the work since `af5ea743`

@SUMMARY

The work had eight aims, each a section below. [The known issues](../docs/known-issues.md) have every open bug, and [the final checks](final-checks.md) every run on the final code.
Earlier outcomes are in [outcome-of-0.2.0.md](outcome-of-0.2.0.md) and [outcome-of-the-bug-fixes.md](outcome-of-the-bug-fixes.md). All testers and reviewers were models.

@TARGETS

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
@MORE
