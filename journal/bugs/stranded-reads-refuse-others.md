# Reads that waited for one failed node got a client's other reads refused

**How it showed.** Seed 10011249 at `03b51be`. One node was cut off, and nothing was overloaded, but a read of an object on healthy nodes was *busy*.

**The cause.** A crowd was reading another object, whose last holder was that node. Those reads waited until their deadlines, and the client's admission took them for a queue that did not move.

**The fix.** A read stops counting as load, and its wait is not measured, once a lookup says that its holders are down, or says *unavailable* while the read goes on waiting for a holder.
With the fix, that seed passes at `03b51be`, and only reads with timeouts under 6 ms are refused in it.

**The tests.** The stories `StrandedReads.OfAHolderThatIsDownGetNoOtherReadRefused` and `OfAnObjectThatIsBeingRemovedGetNoOtherReadRefused`. Each failed on all 8 seeds before.

**The cost.** More reads may wait for a failed node, up to the limit on a client's calls. Not measured.

## Without a lookup

**How it showed.** For 3 s a silent holder does not count as down. And a tester saw up to 37 of 120 healthy reads refused even after that, at 500 to 1,000 stranded
reads a second: a read with a cached placement that waits for its turn at the node makes no lookup.

**The fix.** The client also goes by silence. A read stops counting once every node that it could ask is suspect, and has sent this client no byte for 0.5 s, or for half the
read's timeout. An overloaded node is late, but goes on sending.

**The tests.** Four more stories of `StrandedReads`: a holder that is not yet down, one that was killed, impatient reads, and reads that queue behind others. Each failed on all
8 seeds before. `ReadsThatOverloadALinkAreStillRefused` has 101 to 115 of its 200 reads refused, and had 91 to 115.

**The cost.** One more timer for each read. Reads that wait for a meta server to answer still count as load.
