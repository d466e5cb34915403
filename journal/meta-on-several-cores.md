# A meta server on several cores

**The problem.** A meta server had one thread, so a pool with three machines for its servers had three cores for all its lookups and puts. In `many` eight servers used 6.5 cores, and nearly half of the calls failed.

## The options

| Design | Scales | Costs |
| --- | --- | --- |
| **Whole servers as threads of one process** (built) | Everything, as further servers do | A port for each thread, and a stream from every node to each. At most 100 members |
| Shards on several loops, behind one that has the nodes' streams and the ledger | Lookups. A put's orders and their answers all cross to the one loop and back, and its sends are most of a put's cost | Every shard reads the roster, the grants and the membership in nearly every step. Each loop would need a copy that is kept in step, and a miss rests on those being current |
| The same, with a stream from every node to each loop | Everything | It is the first design with one lease and one renewal for all the threads. That saves the ledger a little, and lets a stalled thread hide behind a live one |
| I/O threads for sockets, TLS and parsing | At most twice, since half of the time is the kernel's | Two more wakings for each lookup, in a job that is short of processors |
| I/O threads that also answer lookups, from a shared copy of the placements | Lookups, and those would never wait for a takeover | A second index. Only the owner may say *miss* or *latest*, or note a use. The standby already is such a copy, on another machine |

Only the first was built. The others were weighed by the code and by the profile in [the lookup's tail](the-lookups-tail.md).

## What the first needed

- **A standby in another process.** Standbys already went to another domain. But servers that share one, as on one machine or in one rack, would have mirrored their fellow threads, and a crash would have made the takeover cold.
  A member now names its process, and its fellows come last as standby and as heir.
- **One `--http`.** A probe that saw only the first thread would let a rollout go on while the others were still taking over.
- **Leaving together,** within the one limit of five seconds.

The protocol is unchanged, so the simulator has nothing new to run: threads that die together are servers that die together. The threads share only their credentials, the log and the counts of messages.

**A lookup can still wait for a takeover,** on the thread that does it. What bounds that wait is [the turns](the-lookups-tail.md), and not the threads.

## The figures

These are [one run each](../bench/results/large-614e61ac.txt) of `614e61ac`, on 32 quiet AMD EPYC cores that the clients share.

| | One thread | Two | Four | Four servers of one thread |
| --- | --- | --- | --- | --- |
| Lookups a second, of one server | 133,000 | | 319,700 | 296,800 |
| Those for each core-second of the servers | 160,600 | | 88,840 | 84,300 |
| Puts a second while filling, of two servers | 12,700 | 17,360 | 18,440 | |

**Threads scale as processes do, and neither reaches the target of 3.2.** Four give 2.4 times the lookups, and 1.45 times the puts. We did not find what limits either.
At `cf6c2b8b` four servers had [2.65 times the rate of one](../docs/performance.md), and 102,900 lookups a core-second, in longer turns on another machine. So they may have got slower, which needs runs in turns. The commands were:

```sh
rangewell-bench lookups --seconds 2
rangewell-bench many --metas 2 --meta-threads 4 --objects 250000 --rate 500 --seconds 1 --warm-up 0.5 --no-faults    # and 1 and 2
```

A server of three threads that joins, is scraped, is killed, returns and leaves was clean under TSan, with each kind of ledger.
