# After touches, a full pool evicted its newest objects first

**How it showed.** A tester filled a pool with touched chains of 64 objects, read each once, and later put 40 more, which were 5% of its memory. 28 of those were misses at once, and 5 had one copy, while 1,390 idle objects stayed.

**The cause.** A touch gives an object a lead of up to 0.8 of the memory, which ranks it as if it had been used in the future. A new object has no lead, so it was the least recently used, and the next put evicted it.
Only spares were asked whether they were young.

**The fix.** Objects that were written or read since the node took in the last tenth of its memory come after all others (`node/eviction_order`). If only they are left, the least recently used goes, and a lead only breaks ties.

**The tests.** `NoLeadCostsAYoungObjectItsPlace` and `IfAllAreYoungTheLeastRecentGoAndAChainFromItsEnd` failed before.

**The cost.** Eight more bytes for each replica, and one more move in the order as it grows old. On a node where everything is young, a parent that was read before its child goes before it.
Past its youth, an object without a lead still goes before idle ones that have one: [that is what a lead is for](../what-to-keep.md). The traces' hit rates were not measured again.
