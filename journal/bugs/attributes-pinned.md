# Stalled reads of objects with large attributes kept their namespace's puts out

**How it showed.** A tester stalled 136 reads of such objects. Every put of that namespace was busy, on a node with 7 of 64 MiB used.

**The cause.** Readers were cut off only for pages, and not for the allowance that attributes take.

**The fix.** They are cut off for either.

**The test.** `Slabs.ReadersOfLargeAttributesKeepNoPutOut`.

**The cost.** Those readers get a miss.
