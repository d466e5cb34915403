# One scheduler for every transfer

## The problem

At `1b230a6`, reads, puts, relays and repairs each had their own rules, all fitted to a flat network of small objects. A put to a
zone 4 ms away took 6.9 times as long as bare TCP. A read chose its sources once, so it never left a holder that was slow but alive.
A sick node made other hosts' puts 4 to 13 times slower at the 99th percentile.

## The choice

Every transfer is cut into chunks of about 2 ms of the measured link, and each chunk gets its source when there is credit for it.
[docs/architecture.md](../docs/architecture.md#moving-bytes) has the rules. We first built
[the cheap alternative](estimates-for-each-peer.md), which keeps the old rules with estimates for each peer (`122f7e9`, removed in
`731a4dc`). The scheduler is `f7f4a89` and `53f1e85`.

The three took turns on virtual machines of 8 cores, in shortened runs with seed 1, so most cells are one or two runs
(`bench/results/scheduler-53f1e85.jsonl`). No run gave a wrong byte or a late call.

| | Target | Scheduler | Cheap | `1b230a6` |
| --- | --- | --- | --- | --- |
| `kestrel`, 16 hosts at 200 reads/s each: p99, ms | 50 | 45.9, 44.0 | **58.8, 67.1** | **58.4, 54.5** |
| Failures, of 64,000 | | 8, 0 | 0, 0 | 0, 0 |
| Put p50, ms | | 160, 158 | 119, 121 | 115, 114 |
| CPU seconds per GB | | 23.3, 22.7 | 21.1, 21.4 | 20.7, 21.1 |
| The same with 8 clients a host: p99, ms | 50 | 44.8, 45.1 | **61.2, 59.7** | **55.6, 52.9** |
| `zones`: idle read and put, over bare TCP | 1.2 | 1.03, 1.04 | 1.08, 1.12 | 1.09, **6.88** (another machine) |
| p99 under load, with 1 and 8 clients a host | 30 | 24.7, 24.7 | 25.7, 26.8 | 22.3 (another machine), 23.3 |
| `limp`, 20 hosts: `affected_p99_ratio`, 1 and 8 clients | 2 | 1.56, **2.33** | **2.51**, 2.00 | **2.68, 2.24** |
| `put_p99_ratio` | 2 | 1.19, 1.19 | **15.1, 3.2** | **12.6, 4.3** |
| `long_read_ratio` | 1.3 | **1.43, 1.53** | **1.58, 1.56** | **1.64, 1.43** |
| `affected_failures` | 0 | 0, **2** | **1, 1** | **1**, 0 |
| `starved --scale 0.12`, on 3 cores: share served | 0.55 | 0.82, 0.94 | 1.00 | 1.00 |
| Separate machines, 2 and 4 ms: read and put over bare TCP | 1.2 | 1.06, 0.90 | **2.39, 1.55** | **2.90, 2.71** |

We kept the scheduler because it has the lowest p99 at peak, and is the only one that copes with real distance and with puts beside a sick
node. It costs about a tenth more processor time, since a chunk is a request. Puts are slower at peak, because they give way sooner. The
`starved` row is a real loss: on the same three cores the old code was just able to keep up, and the scheduler refused 6 to 18% of reads. In a
deeper shortage (`starved --scale 0.5`, at `06588ef`) it had 1,345 late calls to the old code's 10,797.

On 32 quiet cores, with three seeds, the gain was smaller: 49.8 to 53.4 ms against 53.8 to 59.3, on 60 hosts at 200 reads/s each. At the usual load the p99
was 5% longer than before and the median put 27% longer, and `storm` served 6% fewer reads
([docs/performance.md](earlier-performance.md#distance-sick-nodes-and-shortage)). Those runs include the round's other changes.

## What we tried on the way

Most trials ran in `rangewell-model`, which is repeatable and takes seconds. There `1b230a6` has a p99 of 17.3 to 17.5 ms at the usual rate, and
61.5 ms at 190 reads/s a host, which is the figure below unless another is named.

- **A fixed credit of 6 ms was far too little: 237 to 250 ms.** We had expected a short window to keep queues short. But a chunk that waits in a
  holder's queue keeps its credit, so the reader's own link went idle. A credit of 20 ms gave 192, and 60 ms gave 124. It is now 6 ms plus four times
  the usual lateness of chunks, up to 16, and most of the remaining gain came from the next two items.
- **Chunks hid crowds.** A node used to see a whole read at once, and knew what it owed. With chunks it saw 2 ms at a time, and made relays too
  late. A request now says how much its read expects to ask of this node, and the node counts that as a debt. That gave 60, and tuning when a debt is a crowd gave 49 to 53.
- **A node with a queue may decline a chunk once: from 50 to 45.5.** The reader cannot see other readers' queues, and the node can.
- **Giving credit back when a chunk was due, instead of when it came,** gained nothing (49.5), and was dropped.
- **Growing the credit when whole reads were late** was worse on real processes (63 and 250 ms, against 50 to 51), and was dropped.
- **Learning the path's jitter, so that puts would not give way to it,** started a race. Each put took the others' queues for jitter, and queued more.
  Small reads in `mixed` had a p99 of 19.6 ms, and 3.8 without it.
- **Without it, puts were too meek on real machines:** reads and puts took 1.6 times bare TCP's time. So a window allows 12 ms more queue
  when its peer reports that nobody is reading.
- **Samples from puts spoiled the estimate of the link,** since a put that gives way measures its own modesty. They now have an estimate of their own.
- **The least chunk of a put** is 8 KiB. At 2 KiB the pool used a fifth more processor time, and at 16 KiB the usual p99 rose by 15%.
- **One mistake spoiled some trials:** a relay's timeout was 15 ms instead of 300. The table above was made after it was restored.

## Refusing

- **The node no longer says "busy" to reads.** It judged by its estimate of its own link, and an attacker showed that a tenant who delays
  receipts could drive that estimate down and have everybody refused. The client alone refuses now, and the node drops work whose time has passed.
- **Refusals were slow because they queued behind the work that they refused.** They are now decided on the caller's thread, and `TryReadAsync`
  returns them directly. `overload`'s refusals went from 115-121 ms to 2-4 ms at p99. Part of that is a change in what is timed: the benchmark now
  uses `TryReadAsync`, and a refusal through `ReadAsync` still waits for a thread to run its callback.
- **Puts are admitted too.** Before that, `chat` collapsed when every save put all its objects at once.
- **One refusal used to shorten the allowed queue to a tenth of the timeout.** On a link that is merely busy, that turned one burst into a cascade of
  refusals. The short queue now applies only while the client's threads lag, or while over a quarter of its calls are refused.
- **The short queue could lock itself in.** If a call with no queue took over a tenth of its timeout, as to a distant zone, the client went on refusing nine in ten after the
  overload had ended. We saw it while reading a run of `chat` that stored 96 of 12,000 puts, and a unit test reproduced it. The limit is now at least 1.25 times the wait of an unqueued call.
  That run had only two cores, and we did not establish that this was its cause.
- **Tightening the queue gradually,** with the share of calls refused, was tried against that switch in 36 short runs of `starved` and `kestrel`. The machines' noise was larger
  than any difference: each rule served between half or two thirds and all of the reads, and each had late calls in some run. We kept the switch.

## What is still wrong

- A shortage of processors still makes some calls late. In 9 more runs of `starved` at a small scale, 2 had late calls (10 and 98), and served only 47% and 48%.
- On a busy machine at twice the usual load, up to 0.2% of reads were refused in runs where the old code refused none, and in one run 38% were.
- Small reads in `kestrel --all-prefixes` still have a p99 of about 14 ms.
- A host that loses packets has a p99 of 152 ms for its own reads, where it had 51. Our guess is that a lost chunk holds credit for a TCP timeout.
- Long reads from a lossy holder miss their target. It keeps serving at its full rate between stalls, so it is not passed over for long.
- A read of several objects still sends a request for each.
- `failover` still has failed reads, for [the same reason](failing-fast.md#why-failover-still-has-a-failed-read).
