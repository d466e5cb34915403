# The simulator blamed a drain for a cancel that overtook its answer

**Found by** the simulator's seed 10005953: a drain succeeded, and its node was not empty.

**The cause.** The node was draining and empty, and said so. The caller was still waiting for a dead meta server's half of that look when a second operator
cancelled the drain and a put landed. The two calls overlapped, and the outcome is that of a drain followed by a cancel.

**Why the system was not changed.** The last report always takes time to reach the caller, and a cancel can land in that time without changing a byte that the caller
receives. A node could refuse puts for some seconds after a cancel, which would satisfy the old check. It would protect nobody, since the cancel can as well come after the
drain has returned and before the node is stopped.

**The new check** (`tests/sim/check/drain_watch.h`). The node must have been both draining and empty at some instant of the call, and must still be empty unless that
drain has since ended. The old one did not ask that it had been draining.

**The test.** `ADrainThatEmptiedItsNodeSucceedsThoughACancelOvertakesTheNews` failed the old check on all eight seeds.
