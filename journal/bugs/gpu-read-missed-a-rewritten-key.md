# A read into a GPU said miss for a key that had been written again

**How it showed.** While a test was being written for [a key that is named twice](one-key-two-versions.md), with host memory in place of the GPU.
A client read a key, and another removed it and put it again. The first client's next ranged read, with `accept_expired`, was a miss. The same
read into ordinary memory gave the new bytes.

**The cause.** A read into a GPU is many small reads, which must all name one version. It took that version from a stat, which `accept_expired`
lets the cache answer, and kept to it even when it had gone.

**The fix.** The version stays open until a chunk of the key has been verified, or the caller names one. Until then, a chunk that meets a miss
or the object's end asks the meta server again, and chunks of the earlier version are read anew. A fresh stat at the start would have been
simpler, but then such a read could not go on while the meta servers are away.

**The test.** `test_a_stale_placement_makes_no_miss_of_a_key_that_was_written_again` failed before, for an old version of the same size and for a shorter one.

**The cost.** One more lookup for each chunk that fails in that way, and a copy of each chunk's ranges. Not measured.
