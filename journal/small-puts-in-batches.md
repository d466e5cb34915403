# Small puts in batches

## The problem

Flat out, `rangewell-bench many` had done 11,560 puts a second, against a target of 100,000 on 32 cores. A `put_many` of 65,536 keys took 8 s on three cores, against a second or two.

**The second target is met, and the first is not:** `many` now does about 60,000.

## The roofline

A small put with two replicas is 19 messages: 2 to place, 6 to upload, 2 to ask for the commit, 4 to prepare, 4 to commit and 1 for the spare. The standby's call and its answer come on top, and are shared.
Its bytes hardly count: copying and checksumming 4.5 KB twice takes a few microseconds.

| On a virtual machine of 32 EPYC threads | Processor time for a put, in all roles |
| --- | --- |
| A lone put, whose every message wakes a sleeping thread | 1,050 µs, or about 50 for each message |
| One client's `put_many`, whose messages all have company | 83-106 µs |
| What 100,000 a second allow | 320 µs, of which 80 at the meta servers, which have one thread each |

So the target needs four or five puts in each system call that sends. A put also makes about 390 allocations, over half of them for protobuf: 75 in the client, 120 in the nodes and 195 in the meta servers.

**Why was the rate so far below what 460 µs allow on 32 cores?** The 11,560 were measured on 8 shared cores, which allow 17,000. On 32 quiet ones the same code did 27,600 a second with 1,000 puts in flight, and 32,700 with 2,048.
At the former 88% of the machine was busy, over half of that in the kernel, so a put took about 1,000 µs: more cores meant emptier turns, and more wakeups.

## The design

- **Small replicas travel whole, many in a message,** and the batch is one `Upload`. So it keeps the scheduler's window, the move from a slow node, the retry on a stale connection and the withdrawal on a closed one, with no code of its own for them.
  The other design was one long-lived stream to each node. It would have needed all four again, and a message to withdraw one replica. It was not built.
- **A small put runs on the router's thread,** which saves four wakeups, and puts all of a client's batches in one place.
- **The other rounds got no new message.** A channel already sends what one turn has produced in one system call. Messages that list many puts would save only some parsing.
- **`put_many` is still ordinary puts,** up to 1,024 at once.

## Figures

Old (`33711a2`) and new in turns, three times each, on a quiet machine of 32 threads. The pool is `rangewell up --memory 2GiB`: three nodes and two meta servers on loopback. Every put's answer was checked, and a sample was read back.
The new build also has the nodes' new index and smaller pages, which the next table separates.

| | Old | New |
| --- | --- | --- |
| C++, `put_many` of 65,536 objects of 1 KiB, in s | 4.65, 4.83, 5.36 | 1.09, 1.28, 1.43 |
| C++, 128 puts of 4.5 KB at a time, a second | 14,500, 14,500, 16,000 | 26,500, 29,200, 31,300 |
| C++, a lone put of 1 KiB, median in µs | 841, 846, 856 | 814, 870, 884 |
| C++, a lone put of 16 MB, median in ms | 10.5, 11.6, 70.5 | 10.0, 10.4, 10.9 |
| Python, 500 puts of up to 8 KB in a row, in s | 0.45, 0.46, 0.51 | 0.48, 0.50, 0.52 |
| Python, `put_many` of 20,000 of those | 1.41, 1.46, 1.60 | 0.55, 0.61, 0.63 |
| Python, 10,000 of those under asyncio, 256 at a time | 0.79, 0.83, 0.95 | 0.43, 0.47, 0.48 |
| Python, 8 puts of 16 MiB in a row | 0.094, 0.096, 0.120 | 0.066, 0.073, 0.080 |
| Python, `put_many` of 256 objects of about 1 MiB | 0.22, 0.23, 0.25 | **0.28, 0.30, 0.30** |
| Command line, 20 small files | 0.28, 0.28, 0.39 | 0.29, 0.31, 0.34 |
| Command line, 3 files of 32 MiB | 0.22, 0.23, 0.42 | 0.22, 0.24, 0.24 |
| `many --objects 1000000`, with 2,048 in flight, a second | 32,700 (one run) | 60,100, 61,600 |

The slower `put_many` of large objects is not explained. It runs about 57 of them at once where it ran 64, and the row before it, in the same pool, gained some of that time, so it may only be a matter of which first touches the nodes' memory.

## Each change by itself

These are mostly single runs on several machines of the same kind, whose speeds differ by up to a third. Only the first row is beyond doubt.

| Change | Gain |
| --- | --- |
| Batches, the router's thread, and 1,024 at once | `put_many` from 4.7-6.0 s to 1.9-2.4, and the client's time for a put from 189-227 µs to 25-31. But `many` only from 27,600 to 32,100: with 16 clients, 16 nodes and 8 servers, one turn seldom has two puts for the same peer |
| A batch waits for the answer to the one before it, for 2 ms at most | The clients of `many` took a tenth less time for a put, with the same rate. It was compared with a run that had the two waits below in its place |
| One order made for all holders, and fewer allocations at the owner | Not timed alone |
| The benchmark's buffers all take 8 KiB | Its search for a gap had taken 1.4% of the machine |

## What did not work

The first three are in the history, merged without effect. Half of these runs lost processor time to other machines, so a gain of a tenth would not have shown.

| Trial | `many`, puts a second |
| --- | --- |
| Convoys: the small objects that one host places in one turn go to the same nodes | 43,300 with, 44,600 without. Too few calls to place arrive together |
| A client with four unanswered calls holds the next until the server is heard, and an owner does the same with its orders | 52,600 with, 53,300 without |
| None of these, and no wait for the batch before | 39,200, in the run that lost the most time |
| jemalloc in every process | With 8,192 in flight, 86,400 against 62,500, in one run each. With the benchmark's 2,048, 62,600 against 60,100-61,600. A `put_many` took 1.2-1.4 s against 1.9-2.3 on one machine |
| glibc's heap in huge pages | 74,500 against 62,500, with 8,192 in flight. A larger thread cache, or no fast bins, gained nothing |
| 8,192 or 32,768 puts in flight | 62,500-73,500, and 77,100. The benchmark keeps its 2,048 |

## What is left

At 59,000 a second a put takes about 120 µs in the client, 175 in the nodes and 115 in the meta servers, and two fifths of that is in the kernel. Waking other threads is the largest item in each role, at 13 to 14%, and the allocator takes 16 to 24%.
The meta servers' threads are 85% busy. A put waits for about eight of their turns, and each turn talks to up to 46 peers whatever it has to say. With few puts in flight that fixed cost sets the rate. With many, the whole machine is busy.

Not tried, in the order of the gain that we expect:

- A client reuses a placement for its next small puts. That saves a round, and fills the batches. But a put of an existing key would then take memory, and more puts would be in doubt when an owner dies.
- The standby hears of a put three times: when it is ordered, and as each holder commits. The last two could be one.
- Parsing into an arena.

**The writer's own node does not yet forward a large put.** The node would dial an address that a client names, so it must first be able to check that this is one of the pool's nodes.
