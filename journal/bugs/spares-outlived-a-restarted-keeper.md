# Last copies could be shed for seconds after their keeper had restarted

**How it showed.** A reviewer had [suspected it](../many-objects.md). With 800,000 objects on two nodes, we killed one and started it again at once.
The other still had spares that relied on it 3.5 s later, and the promise allows 3. No object was seen to be lost, since that pool was not full.

**The cause.** The lease to shed left out silent keepers by address, and a node that has restarted is not silent. So only the owner's orders protected
those copies, one object at a time.

**The fix.** A spare names its keeper's incarnation, and so does the lease. An incarnation that has ended is left out for 10 s, as a silent one is.

**The test.** `TheLeaseLeavesOutAKeeperThatRestartedAtOnce` fails when ended incarnations are not listed. It puts the spare there by hand, since the
simulator's reviews take no time.

**The cost.** The protocol's version is 5, and a replica takes 8 bytes more.

**Not covered.** A review that takes over 10 s, or more than 64 nodes that fail together.
