# Reads that waited for one failed node got a client's other reads refused

**How it showed.** Seed 10011249 at `03b51be`. One node was cut off, and nothing was overloaded, but a read of an object on healthy nodes was *busy*.

**The cause.** A crowd was reading another object, whose last holder was that node. Those reads waited until their deadlines, and the client's admission took them for a queue that did not move.

**The fix.** A read stops counting as load, and its wait is not measured, once a lookup says that its holders are down, or says *unavailable* while the read goes on waiting for a holder.
With the fix, that seed passes at `03b51be`, and only reads with timeouts under 6 ms are refused in it.

**The tests.** The stories `StrandedReads.OfAHolderThatIsDownGetNoOtherReadRefused` and `OfAnObjectThatIsBeingRemovedGetNoOtherReadRefused`. Each failed on all 8 seeds before.

**What is left.** For 3 s a silent holder does not count as down, and reads that wait for it still count as load: `OfAHolderThatIsNotYetDownStillGetOtherReadsRefused`.
A client could go by the silence alone, but an overloaded node is silent too, so that would weaken admission when it is needed. It was not tried. Reads that wait for a meta server to answer also still count.

**The cost.** More reads may wait for a failed node, up to the limit on a client's calls. Not measured.

A tester then saw up to 37 of 120 healthy reads refused after the holder counted as down, at 500 to 1,000 stranded reads a second. By reading, a read with a cached placement makes no lookup.
