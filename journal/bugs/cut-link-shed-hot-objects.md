# A short cut of one link cost hot objects their second replica

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** One node was cut off from one meta server for 2.5 s, in a full pool that took puts. 9 of 60 objects that were read four times a second lost their spare for good. One later crash lost all 9.

**The cause.** News of reads reaches a spare only through the key's owner. Without it the spare grew old, and its keeper, which was serving the reads, agreed to the shedding.

**The fix.** A keeper says no for a replica that is being read, by the same rule that its own eviction uses.

**The cost.** A spare that is refused counts as a last copy until its node asks again, half a second later. So the node may evict an older last copy in its place, as it would have if it had heard of the reads.
A cut that lasts for a whole turnover of the node still costs the replica, which is then the least recently used by all that its node knows.

**The test.** `NorDoesAKeeperWhoseReplicaIsBeingRead`.
