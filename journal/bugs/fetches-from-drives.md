# Prefetches spun or displaced each other, and pins from drives were lost

**Who found them.** A tester of the storage found the first, and one run of `make test` on a busy machine the second. A tester of faulty drives found the next two. The testers were models.

| How it showed | The cause | The fix | The test, in `MakingRoom` |
| --- | --- | --- | --- |
| A prefetch in a namespace at its quota timed out after 30 s and 156 fetches. So did 31 of 64 keys beside a full drive | The replica left memory before the client asked again, and was fetched anew | The node remembers a fetch that no prefetch has yet seen, for 1 s. If the replica has left, that is *busy* | `APrefetchWhoseObjectCannotStayHasNoRoom` |
| In `test_a_prefetch_brings_objects_back_from_disks`, a prefetched object was on the disk again at once | A fetch displaced an earlier one whenever too little had been saved. That was meant for full drives, but also happened when reads outran saves | While saves are coming, it waits for them | `APrefetchWaitsForSavesAndDisplacesNoEarlierOneWhileADriveHasRoom` |
| A nearly full drive came back late. 43 of its 56 pinned objects lost their pins, and were evicted | A pin's fetch evicted nothing, so it had a 16th of the node, where the budget is a quarter. The refusal ended the pin | A pin's fetch may evict | `PinsAreFetchedUpToTheirBudgetThoughTheDriveIsFull` |
| After an abandoned prefetch from a slow drive, pins from the sound one timed out | All drives had one queue, which kept what nobody asked for any more | Each drive has its own. A prefetch that has not been asked about for 1 s is dropped | `ASlowDriveHoldsUpNoFetchFromAnotherAndAbandonedOnesAreDropped` |
| Among 8 KiB objects, a prefetch of 56 MiB was *busy* beside a drive that was a third full. A tester of these fixes found it | One attempt has 1,024 replicas saved at most, and only those counted | The drives' free room counts, and a fetch is on its way while one more can be saved | `ALargeFetchWaitsForThousandsOfSmallReplicasToBeSaved` |

The second cause was found by reading. The real test had passed 24 times after its one failure, so the unit test, which holds the drive's writes back, is the evidence.
A fetch that lacked room while saves were under way was also remembered as failed, and was *busy* if those had ended by the client's next question. It no longer is.

**The cost.** With full drives, a pin of an object on a disk now evicts others, as a put of it would. They are not saved, since that could overwrite the next pinned object.
