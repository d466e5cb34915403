# The room for copies ignored that 4,097 bytes take three blocks

**Found by.** A tester, a model, by reading.

**How it showed.** Only as a lead: copies of such objects could overwrite others on a drive. No run on real processes is recorded.

**Cause.** `DiskTier::FreeBytes` set aside twice the memory of what waited to be saved. An object of 4,097 bytes takes two blocks for its bytes and one for their checksums, which is nearly three times its size.

**Fix.** Since `dc4d910e`, a save for a copy [begins only if a drive has room for it](../room-for-copies.md), by exact figures. A wrong estimate now only makes a copy wait.

**Test.** `RoomTest.NorDoCopiesThatTakeThreeBlocksForJustOverOne`. This entry was written afterwards, from the commit, and the test was not run without the fix for it.
