# A full pool evicted objects that had just been put, ahead of far older ones

**Who found it.** A tester, a model, in the replica logs of `rangewell-bench slice` and `cold`. Earlier runs had shown [the misses](../final-figures.md#what-went-wrong) without a cause.

**How it showed.** In `cold`, up to a tenth of the reads failed right after their put. In `slice --rate 500`, 17 of 379 objects lost both replicas within 2 s, where the median age at eviction was 10 s.

**The cause.** A node passes over what is being read, and took the first replica that was not. Two rules made every old replica count as being read, so that the first was one that had just been put.

- A read of several requests protects its object for a second after the last, since the node cannot see that it has ended. In `cold` the pool turns over in about a second.
- A high count of reads took over 5 s to fade below the threshold, after the reads had stopped. That is my reading of `slice`.

**The fix.** A count protects for at most 2 s after the last read. And if the first idle replica was used in the last 2 s, the node looks at those that it passed over and at the next 64.
It takes the least recently used of the idle ones and of those that only a possible long read protects. The latter stay if they are fewer than the idle ones, so a flood of puts still cannot end a long read.

**What it gives up.** Promise 15 says that a long read is safe for a second after each request. With today's requests that can only be kept by breaking promise 13, since a read that has paused and one that has ended look the same.
A read that pauses for 250 ms can now [lose its object](evicted-in-mid-read.md) on a node that turns over within the pause, if long reads hold as many replicas as are idle. What is being sent, or is read twice a second, still goes last.

**Options that were dropped.**

| Option | Why not |
| --- | --- |
| Protect a put for a second, as a read is | In a flood every put is protected, and the one long read is then the least read object |
| The same, for only the last half of the node's intake | A long read of an object that fills over half of the node still loses |
| Have a read say that a request is its last | It changes the read path, and a read's chunks go to several holders, of which only one gets the last |
| Place puts where idle replicas are | Not tried. It would still help a node on which every other replica is read twice a second. There the new object goes, as promise 15 says |

**Wrong guesses.** My first version let only replicas with a count of at most one read give way. Its unit test passed, and `cold` still failed 2 reads in one run of four.
A dump of each victim's neighbours showed counts of 1.2 to 2.9 for objects that had been read once: each holder counts its part of a read, and then hears of the other's. It also ignored a parent's lead, which `AParentOutlivesItsChildren` caught.

**The tests.** `ANewObjectOutlivesOlderOnesWhoseOneReadHasEnded` and `AndThoseThatWereMuchReadSecondsAgo`, which failed before. `ButAFloodOfThemDoesNotEndALongReadThatFillsMostOfTheNode` guards the other side.

`cold --seconds 3 --rounds 3 --readers 16`, on 22 cores of a busy machine, with about 150 reads in each round:

| Build | Failed reads in each round |
| --- | --- |
| The fix | 0, 0, 0 |
| `217af9ec` | 3, 13, 6 |
| The fix | 0, 0, 0 |

**The cost.** Up to 64 more steps for an eviction, on a node that turns over within 2 s. Both builds took 1.09 to 1.16 CPU-seconds per GB in those runs.

## Still open

[Readers now say when they have ended](evicted-in-mid-read.md), which has replaced the guess about paused reads. A node whose other replicas are all being read still evicts the new object, as promise 15 demands.
We looked again, and left it: the only other victim is an object that is being read, so no small change closes it without breaking that promise.

## Ahead of objects whose reads had stopped

**Who found it.** A tester of the data path, a model. With nodes of about 20 objects that turn over in 5 s, `slice --rate 500` missed 11 to 27% of its reads.

**The cause.** A much-read object counted as being read for 2 s after its last read, since news of reads at other copies can take that long. Its node held little else, so new objects went within a second.

**How long it may count.** A trial cut that time short, and changed nothing else. These are the objects that were lost while they were still wanted, in runs of 20 s, with two seeds.
The command was `slice --scale 0.015 --node-bytes 48000000 --rate 500 --seconds 14`, on two cores of a busy machine. One pair of runs at 1 s shared those cores, was overloaded, lost 32 and 37, and was made again.

| Counts as being read for | Lost |
| --- | --- |
| 2 s, as it did | 27, 44 |
| 1.5 s | 16, 23 |
| 1.25 s | 9, 12 |
| 1 s | 4, 5 |
| 0.75 s | 6, 2 |
| Not at all | 3, 8 |

**The fix.** So a second is short enough. But promise 15 needs a second's silence to mean that the reads have stopped everywhere, and that takes three things. Each has a story in `ObjectsInUse`.

- A node reports within 250 ms of serving a relay or an object that is often read. With reports a second apart, an object whose readers moved to another holder and slowed down lost a replica.
- An owner answers every report, and silence counts only up to the oldest owner's last answer. A dead owner, or one of an earlier release, so leaves the 2 s.
- The object must lately have been read at this node. Otherwise the silence may be that of a holder which is cut off from the owner, and whose detour begins after 1.25 s.

A node that has to evict something used in the last 2 s also asks for news at once, up to ten times a second. That came last, and is not in the figures below: the audit's `reads_stop` had found that small puts
evicted each other until a 32nd of memory was written, since only then did the node hear that the reads had stopped.

Spares are still shed by the 2 s, since a node does that before it has run out of idle objects.

| Nodes of | Lost before | After | Failed reads before, of 7,000 | After |
| --- | --- | --- | --- | --- |
| 48 MB, as in the tester's runs | 27, 44 | 3, 7 | 278, 590 | 53, 68 |
| 75 MB, in proportion to the published run | 1, 1 | 0, 0 | 24, 6 | 0, 0 |

**A wrong first try.** It asked for a read here in the last 2 s by the clock, and not within 2 s of the last read anywhere. That lost 6 and 13.

**The cost.** A node that serves hot objects sends each meta server up to four reports a second, in place of one, and each is answered. That was not measured in a large pool.

**What is left.** With 48 MB the pool loses as many as with no such rule at all. In a dump of each victim's neighbours, most victims were the least recently used on their node: it held about 20 objects, and nearly all were in use.
Another node, which had idle objects, had shed the spare half a second before, as promise 13 tells it to. Placing puts where idle replicas are might cure that, and was not tried.
