# With a million objects, a rolling restart of the meta servers failed reads

**How it showed.** In a review of `d553a18`, reads of intact objects failed for 30 s and more during the documented restart.

**The cause.** A mirror is good for one lease, and loading a million records and their inventories took longer. A handover also waited only 2 s for its heir to have a mirror at all.

**The fix.** A mirror that is still good at the takeover stays in use until every node has reported: no removal can be made without the new owner. The leases that it grants from it last 5 s, name only
registered nodes, and hold back a remove as an earlier owner's do. A server that is not leaving waits up to 5 minutes for its heir's mirror. And a restarted server is not ready until it has its
mirrors, so the next one is not stopped too soon.

**The tests.** Three stories in `tests/sim/stories/slow_takeovers.cc` failed on all eight seeds before.

**The cost.** `/readyz` comes later in a large pool. Not measured. While a takeover is slow, a remove may wait 11 s from the last such lease if a node is silent.

## Reads still failed

After that fix, 0.2 to 1.6% of reads still failed, mostly while a restarted server took its shards back. We kept a real pool of a million objects, and repeated the restart
with each failure's reason, a log of long turns of the loop, and `perf`. There were four causes.

1. **An heir was given shards whose mirrors it could not use.** An owner vouches for a mirror only in an answer that empties its queue, and it queued the next shard's copy before that
   could happen. So no mirror became usable until all were copied, while each shard was handed over as soon as its copy was acknowledged. The simulator's shards fit in one answer, and never
   showed it. Now the next copy waits for that answer, and a handover for its acknowledgement (`meta/feed`).
2. **A shard that was still loading was passed straight on,** as one that had never served, and the only mirror of it was dropped. Now it waits like any other.
3. **Every shard took a step of its upkeep in every turn of the loop.** Turns took up to half a second on a busy machine, and a new client needs several. Nodes also gave up their streams as
   silent, probably because their pulses were behind thousands of verdicts, and each then sent its inventory again. Now all shards share one slice of each turn.
4. **A node made a pass over all its replicas whenever shards moved,** to take back their spares. With 500,000 that was about 0.2 s, on the thread that accepts connections, for each batch of a
   handover. Now it keeps a list of spares for each shard.

| Code | Reads that failed, given 1 s each | The slowest that did not |
| --- | --- | --- |
| Before | 597 of 41,950 | 1.0 s |
| With 1 and 2 | 23 of 67,950, and 0 of 45,800 with one restart | 1.0 s, 0.89 s |
| With 3 too | 8 of 55,200, and 9 of 33,450 with one restart | 0.98 s, 0.99 s |
| With all four | 0 of 61,250, and 0 of 54,300 | 0.67 s, 0.42 s |

The test itself then passed, in the one run that it was given. The whole pool and its readers had four cores, which they shared with others' compiles. The machine's load average was between 35 and 135.

**The tests.** `Feed.AnHeirIsReadyForAShardOnlyOnceItMayAnswerFromItsMirror` fails without the first fix, and `ReadsGoOnWhenAServerReturnsBeforeItsHeirHasLoadedItsShards` on all eight seeds without the second.
The other two are a matter of processor time, so only `make test-large` shows them. It measures time, and is no longer part of `.ci/run`.

**The cost.** A replica takes 16 more bytes on its node. On a busy meta server upkeep, and so the first repair, now waits for other work. Not measured.

**Not changed.** With half a million objects, a server that is stopped did not hand all its shards over in the 5 s that it allows, and warned of that. The others take the rest 2 s later, and answer from their mirrors meanwhile.
