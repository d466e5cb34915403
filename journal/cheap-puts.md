# Cheap puts

**The problem.** A put took six round trips and 25 messages. `many` failed a third or more of its calls, and filled its pool at under 30,000 puts a second. The targets were under 0.01%, and 100,000.

**Both targets are missed, by far.** A put still takes six round trips, and has one message fewer. The one change that looked large on four cores halved the rate on 32, and was taken out.

**Suggestions were then taken out too** ([the patch](suggested-nodes.patch)). They spared a round trip, and up to a fifth of the time of small puts that follow each other, but gained nothing in `many` and cannot in `fleet`.
With them a put of a key that exists could make a full node evict, where promise 2 says that it changes nothing. They could come back if a node refused to make room for such a write. **Every figure below that is not "before" or "no suggestions" has them.**

## No round of the commit can go

`tests/model/puts.cpp` explores every order of deliveries, crashes and evictions for a list of rounds between an owner, its standby and the holders. It checks three promises:
the replicas were readable *together*, the *standby* knew before any was, and none is published on the *writer's* word alone. It models neither takeovers nor suggestions. The simulator's seeds and stories cover those.

| Design, for two replicas | Rounds | Messages | Breaks |
| --- | --- | --- | --- |
| Prepare, commit, confirm, and then make the spare, as before | 3 | 15 | |
| **The order that makes the spare confirms it (built)** | 3 | 14 | |
| A chain: prepare one, commit the other, commit the first, confirm the other | 4 | 10 | |
| No confirmation, or only one holder's | 2 or 3 | 11 to 13 | Together |
| The standby hears beside the commit | 3 | 14 | Standby |
| Nobody prepares | 3 | 10 | Writer's word |

A search of all designs of these orders finds none that is sound with two rounds, none under 14 messages with three, and none under 10 with four.
Each holder must answer after the other has published, which takes two rounds, and the standby's comes before those.

These were weighed, and not built:

- **A signed answer to the upload, in place of prepare.** It would mend the last row, and save four messages. It saves no round, since prepare runs beside the standby's.
  A new owner finishes a put from its prepared replicas, and a writer in doubt proves an abort by an unprepared one. Both would need another basis.
- **Telling the standby during the upload.** Only that, with a signed answer, saves a round. It needs the call that suggestions remove.
- **The chain.** It has four messages fewer, and one more round. It would suit `fleet`, whose puts cost only their wakeups.
- **Small objects through their owner.** One stream would carry several namespaces' bytes.

## What was built

| Change | Idea |
| --- | --- |
| Suggestions | The answer to a commit names nodes for that writer's next puts of up to 256 KiB. The owner chooses them as for a `Place`, and counts each put when it is committed |
| One response for a turn's orders | A node builds its figures once, and the owner parses one message |
| Room for 16 puts at once | Spares are asked about, shed and reported in batches |
| A ring starts again when it is empty | A `put_many` of short objects touches only the beginning of each ring |

A suggestion for an object of over 16 KiB lasts only 50 ms, since its `Place` is also what makes an early reader wait. So `fleet`, whose clients put rarely, gains only the one message. It was not run.

**The price.** A put of a key that exists may send its bytes first, and a full node makes room for them. That is at most 4 MiB for each owner, and the client then asks first for a second.
More puts are in doubt when an owner dies. So one whose holder shows that it was never prepared may now say *false*.

## On 32 quiet AMD cores

`66796a94`, and the same with these changes **and convoys**, in turns, three times. What is now in the tree has no convoys, and has only the one run of `many` that is marked. `many` found no wrong answer or late call. The other rows check only that each put succeeded.

| | Before | With convoys | Without, one run |
| --- | --- | --- | --- |
| `many --objects 1000000 --seconds 8 --warm-up 2 --no-faults`: its fill, in puts a second | 28,400, 26,200, 29,800 | **14,800, 14,700, 15,000** | 28,100 |
| Its failed reads | 38%, 46%, 42% | 25%, 33%, 29% | 32% |
| Its failed puts | 42%, 49%, 47% | 26%, 37%, 32% | 33% |
| C++, 16 nodes and 8 servers: a lone put of 4.5 KB, median in µs | 1,093, 1,127, 1,089 | 1,040, 1,022, 891 | |
| A lone put of 256 KiB | 1,416, 1,398, 1,426 | 1,307, 1,341, 1,191 | |
| `put_many` of 128 of 4.5 KB, puts a second | 16,200, 15,900, 15,800 | 19,100, 21,100, 21,800 | |
| 16 clients with 128 puts each in flight | 68,400, 60,400, 66,600 | 59,800, 61,500, 63,000 | |
| Python, 2 servers, 4.5 KB: a lone put, median in µs | 975, 1,082, 1,089 | 1,025, 971, 885 | |
| `put_many` of 128, puts a second | 21,000, 19,200, 21,600 | 20,700, 23,000, 26,400 | |
| 128 asyncio tasks | 20,400, 19,200, 23,100 | 19,300, 18,600, 22,200 | |
| Python on 8 cores, one full node: `put_many` of 32 of 256 KiB, mean in ms | 3.96, 3.75, 4.05 | 3.47, 3.88, 3.21 | |

Lone puts and those of 256 KiB form few convoys, or none. The last row is the call that LMCache's plug-in makes. LMCache's own benchmark was run only on four cores of a busy machine. It stored 1.08, 1.64 and 1.56 GB/s in turns with Redis's 1.47, 2.36 and 2.12.
Before the changes, one run of each had 1.29 and 2.21. A profile of that call showed about a quarter of the time in copies and checksums, and the rest in placing and committing, which hardly overlap with them.

## Each change by itself

On four cores of a busy machine, without convoys. One client keeps 8 puts of 4.5 KB in flight to three full nodes and two servers. Microseconds for a put, in three turns:

| | Client | Nodes | Meta servers |
| --- | --- | --- | --- |
| All changes | 99, 101, 96 | 228, 223, 221 | 255, 252, 247 |
| No suggestions | 141, 122, 115 | 291, 258, 238 | 334, 299, 274 |
| Room for one put at a time | 102, 94, 109 | 282, 259, 299 | 273, 255, 289 |
| A response for each order | 99, 108, 107 | 230, 260, 242 | 257, 286, 273 |

With `put_many` of 128 in that pool, none of the three gained more than the noise. On the 32 cores, one run of `many` without each of the last two was no worse than those with them.
Without the ring's change the last row of the first table was 3.55, 3.73 and 3.40 ms, so its gain is not shown, but for the first batches on new connections. The spare's order was not timed alone.

## Wrong turns

- **Convoys** ([the class](convoys.patch), which stood where `Puts::Suggest` does). An owner with over 500 small puts a second suggested the same two nodes to all writers, for up to 4 MiB or 250 ms.
  On four cores, at 4,000 puts a second, it took the nodes from 1.56 cores to 1.16, and the reads' p99 from 22 ms to 10, in one run. On 32 it halved the fill.
  We think that a few nodes' threads then set the pace while the other cores idle, which four cores cannot show. That was not traced. It did lower the failures in the overload a little.
- **A client reusing its last `Place` for 100 ms.** The fill on four cores rose by only a fifth, in one run. We think that under load it ran out before it could be renewed, so that many puts asked after all.
- **A suggestion repeated the number of replicas of the put before it,** and the commit did not check that. A writer that never paused kept one replica after the pool had been raised to two, which broke promise 1.
  An independent test found it within minutes of its landing. `test_a_writer_that_never_pauses_gets_the_new_number_of_replicas` has it now. Whatever a `Place` decides, the commit of an unplaced put must check.

## What stands in the way

With 128 puts in flight at each of 16 clients on loopback, 32 cores stored over 60,000 a second before these changes too, at about 370 µs each. `many` has half as many in flight, and a network namespace for each host, and reaches under half of that.
We did not separate the two. At its steady 30,000 a second, the clients take 12 cores and the nodes 12, and all 32 are busy. A pair of processes then has only a few hundred puts a second, so few share a message.

- The clients' 12 cores did not fall when `Place` went. They have not been profiled in that overload, and may be spent on retries.
- The allocator takes a fifth of a batched put. On four cores, `GLIBC_TUNABLES=glibc.malloc.tcache_count=4000` raised the rate by 16 to 41% in two turns. A process cannot set that for itself, and its cost in memory was not measured.
- Orders, commits and losses are still parsed one by one. The owner finds a put's entry, and a node its replica, anew at each step, which took a tenth of the time.
