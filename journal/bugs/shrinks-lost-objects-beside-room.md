# Shrinks lost objects beside room, or never ended

**Who found them.** A tester of the storage found five, and a tester of faulty drives the last four. All testers were models, on real processes. [The design](../making-room.md) has the options and the costs.

| How it showed | The cause | The fix | The test, in `Shrinking` or `Resizing` |
| --- | --- | --- | --- |
| 14 of 66 objects were dropped beside a node that had just been grown | The owners went by its last heartbeat | A resized node reports at once. Nothing is dropped for answers from the shrink's first 5 s | `UsesTheRoomOfANodeThatHasJustGrown`, `AndRoomThatHasJustBeenFreed` |
| 164 of 1,536 objects of 24 namespaces were dropped beside the node's own free drive | Free pages in others' slabs passed for enough, so nothing was saved | It saves until a slab can be emptied, and drops only when no drive will take more | `ManyNamespacesLoseNothingBesideAFreeDrive` |
| The next put, of one byte, evicted 75,046 small objects | The allowance shrank, and nothing was moved for it | The allowance follows only as far as it is free, and the shrink is not over until it has | `TheNextPutEvictsNothingForRecordsThatCouldBorrowMemory`, `TheNextPutEvictsNothingForAttributesWhichCannotBorrow` |
| A node of 128 MiB with 82,361 tiny objects was shrunk to 32 MiB, and kept none. A tester of these fixes found it | Their records had borrowed more than the new size, and lent slabs could not be cut | A shrink takes back what is lent beyond half of the new size, or is no longer needed. That counts as allowance which has yet to follow | `RecordsThatHaveBorrowedMoreThanItsNewSizeLeaveOnlyAsFarAsTheyMust` |
| Another tenant's byte ended 50 of 50 pins | The node was one slab, and every put counted a slab against the pins | A shrink cuts its slabs short. A pin ends only once a put has nothing else to take | `AnotherNamespacesByteCostsNoPinAndFewObjects` |
| Four shrinks side by side copied 6 GiB within a pool of 1 GiB, and timed out | Each offered the room that it had just made | A shrinking node has only the room that it will have at its new size, for puts too | `SideBySideInAFullPoolEnds`, `ItOffersNoRoomThatItNeedsAndTakesNoPutThere` |
| A node that was paused for 16 s, or cut off, dropped 208 of 400 objects beside an empty node | Its objects counted as lost, so each move was answered *miss*, which passed for "tried" | No move is answered until the node has reported to that owner | `ANodeThatItsOwnersHaveGivenUpOnDropsNothing` |
| After one failed write, 84 or 208 of 400 were dropped beside an empty drive | A drive that rests for 10 s had no room | Its room counts as coming for the first 15 s of its trouble | `ItWaitsOutItsDrivesHiccupAndSoDoOthers` |
| Beside a full, hung or dead drive it gave nothing back for an hour | It waited for saves that no drive would make | Only a drive that works is waited for after that | `ButNotForADriveThatStaysFull` |
| 232 replicas were shed for copies on a drive that was known to be rotten, and 162 objects were lost | The roll call asked only whether the other holder had a record | A holder says if it has the replica only on a drive that is not sound. If all do, the replica stays, in a drain too | `ItShedsNothingForADriveThatIsNotSound` |

A drive counts as sound again a minute after its last damaged read, and damage that nobody has read is unknown. A shrink may then shed for it, as a put may.
