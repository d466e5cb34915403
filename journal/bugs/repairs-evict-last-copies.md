# Repairs and drains destroyed other objects' last copies

**Found by** the audit and a review of `d553a18`. In a full, idle pool of 1,400 objects, one crash destroyed 14 to 17 that had a
surviving replica, and the documented rolling restart destroyed 500. Seed 1016841 was the same loss.

**Cause.** A copy made room as a put does, by evicting, and its node was chosen without regard to room.

**Fix.** A copy takes free memory, less the relays' reserve, which the next put would evict to get back. Failing that it sheds old
spares, each only after its keeper has answered (`node/roll_call`): the lease on spares is 3 s stale after a power cut. Nodes report their room.
Objects wait in one queue for each server, the most recently used first (`meta/repair_queue`). A node with ample free memory is waited
for, [for up to 10 s](repairs-crawled.md), so slow sources do not fill the others up (`meta/repair_targets`). A drain with no room says so and keeps
its replicas. The rolling restart now adds room first, and stops if a drain fails. Relays already took only free pages.

**Tests.** `tests/sim/stories/room_for_repairs.cc`, all of whose stories fail without the fix, and
`test_a_rolling_restart_of_a_full_pool_needs_room_and_then_loses_nothing`. Both checkers now reject any eviction by a repair.
The five scripts that showed the loss (crash, pause, drain, an owner cut off in part, unheard evictions) each lose 0.

**Cost.** A full pool stays short of replicas until there is room. One node of six killed, each holding 256 objects:

| | Repairs if the node stays away | If it comes back empty |
| --- | --- | --- |
| Shedding on | 2 | 26 |
| Shedding off | 0 | 246 |

So with shedding off, a third of the objects have one copy until the node is back. A full pool cannot be drained without another node.
Kubernetes' hook [waits for it](rollout-outran-the-drain.md). Speed was not measured.
