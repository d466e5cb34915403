# An ended pin left two last copies, and got a resize refused

**Who found it.** A tester of the storage, a model, on real processes.

**How it showed.** 300 objects of 1 MiB went into three nodes of 128 MiB, each pinned for 50 ms. 114 were evicted, 186 kept two copies, and no spare was shed. Without the pins none was evicted.
Separately, 9,000 pins ran out on an idle pool. Four seconds later a resize was refused for 78 MiB of pins, and `rangewell_node_pinned_bytes` said 93 MiB.

**The causes.** A pin took its replica out of the eviction policy, and whatever left the policy ceased to be a spare. An order to become one was ignored during a pin. The owner had the copy down as a spare, so it never repeated the order.
Pins ended only when a put, a pin, a quota or a resize looked, and then 1,024 at most.

**The fix.** A pin only hides a replica from eviction.

- The replica keeps its keeper, and obeys the orders to keep and to be a spare meanwhile. A pin voids an offer that is under way.
- A pinned spare says no when it is asked as a keeper. It used to say yes, which was safe only because the pin had made it no spare.
- The sweep for expired objects ends pins too, by a timer. A resize goes by the pins only once all that have run out are ended.
- The end of a pin counted as a write of that size to the node, which made young spares old. The tester had seen that once. A policy now has `Restore` for it.

**The cost.** `rangewell_node_spare_bytes` counts pinned spares too.

**The tests.** `PinnedSpares` in `tests/unit/node/pinned_spares_test.cc`.
