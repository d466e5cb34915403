# Revocations made nodes evict that had room

**How it showed.** Two testers each lost a third of their objects from nodes that were under 1% full, after eight revocations with new namespaces
between them. One also lost up to 1,456 of 6,840 from a half-empty node, after one revocation under reads.

**The cause.** The limit on namespaces with slabs of their own counted only those since the last revocation. And when a read got in the way of
emptying a slab, the node evicted instead.

**The fix.** The limit counts them all. While some slab's pages would fit in others there is room enough, so a write that finds them pinned is refused
as busy, and evicts nothing. A node that shares no memory now keeps no namespaces apart at all.

**The test.** `test_revocations_cost_a_nearly_empty_node_nothing`, which failed before. The race has only the tester's script.

**The cost.** Such a put may be refused where it used to evict.
