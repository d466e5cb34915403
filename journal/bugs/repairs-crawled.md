# Repairs crawled after a short cut, beside a slow node, and after many reviews

**Found by** testers, on real processes. In each case objects stayed on one replica for long, though healthy nodes had room.

| What showed | Cause | Fix |
| --- | --- | --- |
| After a cut of 8 s between the nodes, 10,000 repairs took 20.6 s | [The mark of a failing node](one-node-took-all-repairs.md) lasted 30 s whatever it did next. Objects that only marked nodes could take were tried every 0.5 s, and a node without the mark got all the rest | A prompt copy ends the doubt, and wakes the objects that had stepped aside. While the others are busy, a doubted node gets one repair as a trial, at most once a second |
| An empty node behind 2 Mbit/s was given every repair, and 45 of 98 were left after 45 s | The node that fits best was waited for without limit, and what was in its own queue stayed there | An object waits 10 s for the best fit, and then takes any node with room. A node hands back a repair that it has not begun in 10 s, and is then doubted too |
| With 15,767 objects waiting for room and 30 resets of one node's stream, nothing was repaired for 34 s after there was room | Every review of every object put their one retry off by another 0.1 ms | An object counts once for each retry |

The first case now takes 2.8 s from the end of the cut. The second ends 20 s after the crash. In the third, repairs begin within 2 s, after 100 resets.

**Tests.** The three stories in `tests/sim/stories/repair_speed.cc` each failed on all 8 seeds before. The third case has `ReviewsDoNotPutOffTheRetryOfObjectsWithoutRoom`, which failed too.

**Cost.** An owner cannot tell a slow node from slow sources, or from very many bytes. So when a rebuild takes over 10 s, the rest of it may use other nodes' last tenth and shed their old spares, though an
empty node has room. It still evicts nothing. A node may now answer an order with `BUSY`, which an older server takes for a failure.

**Not covered.** The one copy that a slow node has begun stays with it.
