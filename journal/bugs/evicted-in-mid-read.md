# Objects are evicted in the middle of their reads, beside an idle one

**Who found it.** A tester of the fixes, a model.

**How it showed.** With no fault, a node held five objects of 12 MiB. Four were being read once each over slow links, and eight more were put. Two reads ended as misses about a second after they began, while an object that nobody read stayed. The node must copy what it sends, as with TLS, a secret or two namespaces.
`217af9ec` evicts only the idle ones: this came with [the fix for new objects](new-objects-evicted-first.md).

**The cause.** `RecencyPolicy::OlderInPlaceOf` takes a replica that is being read in place of one that was just put, if such replicas are at least as many. It asks for no least silence, so a read whose last request came some tens of milliseconds ago counts as paused.

**Tried.** A read must now have been silent for 250 ms, which `ButNotThoseWhoseReadsAreStillMakingRequests` shows. The tester's script still shows harm, since its reads pause for longer.
A whole second would undo the other fix. That was kept, since its bug failed reads in plain benchmarks, and this one takes slow links and a node with a handful of objects.
The lead developer had written this into promise 15 as an exception. The tester judged that a weaker promise, and it was taken out again.

**The fix.** A request says that more will follow, and the reader sends `EndRead` to each node that it asked. That has no answer, and uses an idle connection or the next that becomes idle.
The node keeps the object from the first request until then, or for 5 s of silence. The guess by time and by majority is gone.
Only one request of a read, to any node, now counts as a read. Before, two holders each counted their part and then heard of the other's, so one read passed for two in a second.

**Options that were dropped.** A flag on the last request reaches only one holder. A message with an answer would occupy a connection, and make the next read open another.

**A wrong guess.** I first kept the old limit of 1 s of silence. The test on real processes passed 40 times in 40, but failed 6 times in 12 with twelve pools on one core: a chunk that lies in buffers adds to the pause.
And a replica first remembered only one read, so two that overlapped protected it for 5 s after both had ended. It now remembers four (`LongReadsThatOverlapProtectAnObjectUntilTheLastEnds`).

**The tests.** The stories `PutsEvictIdleObjectsBeforeThoseInMidRead` and `ButThoseWhoseReadsHaveEndedGoBeforeNewOnes` replace that test, whose result depended on the machine's speed.
The first fails on all 8 seeds if requests do not say that more will follow. The second does if the end is not sent, or if every request counts.

Failed reads, one run each on four cores of a busy machine, with the limit of 1 s:

| `rangewell-bench` | `217af9ec` | The guess by time | This fix |
| --- | --- | --- | --- |
| `slice --scale 0.1 --rate 500 --seconds 8 --processes 1`, of 3,952 | 7 | 0 | 0 |
| `slice --scale 0.05 --rate 1000 --seconds 6 --processes 1`, of 6,033 | 968 | 232 | 256 |
| `cold --seconds 3 --rounds 2 --readers 4`, of about 130 | 0 | 0 | 0 |

On four cores `cold` is too slow to show the first bug. The second row reads each of about 185 objects five times a second, so it is probably [the case that is left](new-objects-evicted-first.md#still-open).

With the final code, the first row failed 5, 0 and 0 reads; the cause of the 5 was not recorded. The second failed 379 and 273, beside 378 for the guess. `cold --seconds 3` failed none of 185.

**The cost.** One small message to each node that a read of several requests has asked, and 16 bytes for each replica that has been read. A read that two holders share is now one hit in the figures, and not two.
