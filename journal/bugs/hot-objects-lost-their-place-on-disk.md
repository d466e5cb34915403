# A crash lost just the most read objects of a drive

**Who found it.** A tester who kept a record, a model. `217af9ec` has it too.

**How it showed.** Ten objects on a drive were read often enough to return to memory. Puts then wrote the drive over once, and the node was killed. All ten were misses, while objects that were read less survived.

**The cause.** A drive heard of no use in memory, and carried on no copy whose object was there. The manual says that such an object keeps its place.

**The fix.** That exception is gone. The drive hears of a read when the owner does, so the read path is unchanged.

**The cost.** Such a copy is written again once in each pass of the drive, if it was used in that pass.

**The test.** `AnObjectThatIsReadInMemoryKeepsItsPlaceOnTheDrive` fails without the fix.
