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

## Bursts of small puts

**Found by.** The same tester. That fix did nothing for bursts of 11 MiB in objects of 1 MiB: 41 objects were lost for 66 puts, and none without the drain.

**Fix.** Copies leave puts all that is saved ahead, the eighth that the manual names, and have a further 16th saved for themselves. The script now loses nothing. Only counting the reserve rightly, as the tester first proposed, would have left a 16th.
A promotion cannot wait for a save, so it leaves half as much.

**Cost.** A further 16th of memory is both there and on a drive. The first copy onto a full node usually waits for a save, so an owner may prefer another target. The speed of drains was not measured.

**Test.** `ABurstOfATwelfthOfMemoryEvictsNothingWithOrWithoutThem` has 8 evictions if copies leave a 32nd. `ButARepairStillFindsNoRoomBesideIt` now needs objects of a quarter of memory to show its bug, where 3/16 did.

## A drain then found no room

**Found by.** A tester of those two fixes, a model. A drain of 64 MiB onto 128 MiB of full memory and a 96 MiB drive exited with 3, and left 21 MiB, just after a put of 30 MiB that was removed again. With no large put and a 32 MiB drive, it left 3 MiB of 12. Both had finished before. Nothing was lost.

**Cause.** Copies take no more than the drives have free. What was saved further ahead for them filled the drive, and then stayed in both tiers.

**Fix.** That lead is now no more than the drives have free, so it runs out as they fill. Both drains finish, and the bursts above still lose nothing.
The tester proposed to let copies take what is saved beyond the eighth, whatever is free. I did not build that. By reading, each put onto a full drive saves some beyond the eighth, a copy would take it, and the next put would overwrite that much more.

**Cost.** Beside a nearly full drive, copies wait for saves more often. They may also wait until a large put is 10 s old.

**Test.** `CopiesUseWhatWasSavedForThemBeforeTheDriveIsFull`. It first made its large put into full memory, which evicts with no copy at all, so that put now comes first.

## Still open

Large puts, and bursts after promotions, still evicted after all that. [Puts now wait for saves](../puts-wait-for-saves.md), and the largest recent put is no longer remembered.

By reading, the copies' lead still stays unused if the drives' room ends all at once, as when their budget for writes is spent.

The last tester, a model, saw a drain onto a nearly full drive give up about 1 MiB sooner than at `1e617b82`. With a drive of 48 MiB it left 7 objects of 512 KiB, against 5, and with 52 MiB both finished. Nothing was lost, and the cause was not confirmed.
