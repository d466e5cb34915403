# A put beside a drain evicted an object that had not been saved yet

**Found by.** A tester of storage, a model, as a lead: a drain with light puts once lost one object of 500.

**Cause.** Copies could take every saved replica. The next put then took one that was waiting for a drive.

**Fix.** Copies and promotions leave a 16th of memory free or saved.

**Test.** `RoomTest.CopiesLeaveSavedReplicasForTheNextPuts` had 4 evictions for 4 puts. The lead's own run was not repeated, so this may not have been its cause.

## Puts of over a 32nd of memory

**Found by.** A tester of the operator's tools, a model. A drain onto a node of 128 MiB, beside puts of 6 to 24 MiB, lost one or two objects in 5 runs of 9. The drive had room for everything.

**Cause.** The relays' reserve counted as half of that 16th, but a put evicts to keep the reserve. So one put of over a 32nd could take more than was left.

**Fix.** Copies and promotions leave as much as the largest put of about the last 10 s, if that is more, up to a quarter of memory. They have that much more saved, so they do not stop. The script then lost nothing in 8 runs of 8.

**Cost.** Meanwhile that much more is both in memory and on a drive, so copies find a node full that much sooner. A copy that needs nearly all of the node's memory finds no room until such puts have paused.

**Test.** `AndForOneAsLargeAsARecentOneWithoutStopping` had an eviction at each of its three sizes. I first had it demand 40 MiB of copies, a guess, and it made 39 before the drive was full. It demands twice the memory.
`ButARepairStillFindsNoRoomBesideIt` now waits a minute after its puts, since until then the further saves get a repair past the hung drive.

## Still open

The first large put after a pause can still evict beside copies, as `ButALargePutAfterAPauseStillEvictsBesideCopies` shows. By reading, so can several that come within the time of one save.
