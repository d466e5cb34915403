# One silent node made the others evict last copies while they held spares

**Found by** reading, in a review of `d553a18`. In the simulator, 30 puts in the 2.4 s around a paused node's being given up evicted 11 to 14
objects from a pool with spares to shed. A paused meta server cost none in the same story.

**Cause.** A node had one lease for all its spares, which ended when the most silent node would count as down.

**Fix.** Each spare knows its keeper and its owner. An owner's lease covers its own spares, and lists the keepers that it leaves out: those silent for 1.5 s,
or lately down. Past 64 of them, the lease is shortened as before.

**Test.** The story `OneSilentServerDoesNotMakeAPoolEvictWhileItHasSpares`. It first passed without the fix, since the nodes pulsed in step.

**Cost.** 16 bytes for each replica. A spare whose keeper or owner is silent still cannot go first, since it may be the last copy. Speed was not measured.
