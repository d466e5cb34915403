# A held shard is dropped at a further repair of the log

**Fixed in part.** The simulator's random runs found it, and a model traced it. A tester of the operator's tools, also a model, found the second cause on real processes: a restore that lost 4 removes cost a node 116 of 116 objects.

**How it showed.** After a wipe or restore, a node held what its disk had. The log was repaired again, and the node dropped the shard. That was 12 of 3,200 seeds with lost ledgers, and is now 4.

**The causes.** The marks and bounds of each repair were printed in eight of the twelve. In each, the repair raised the base or the checkpoint past the hold.

| Seeds | Why | The fix | The story, which failed before |
| --- | --- | --- | --- |
| 50001049, 50001184, 50001404 | A label had its mark's bounds, but not its tombstones | Labels have them, within 128 KiB, while the label stays under a quarter of its place | `AHeldDiskLosesOnlyThatKeyWhenAnotherDiskTellsOfALostRemove` |
| 50002189, 50002514 | A new owner's marks lacked the last batch, and replaced those that had it | The owner sends the batch once it has read it | `SoItDoesIfAnEarlierOwnerPutItsTombstoneInABatch` |
| | It may stop before that | A node keeps its fuller list while marks end with the same tombstone | `SoItDoesIfTheNextOwnerDiesBeforeItHasReadThatBatch` |
| 50000774 | An empty log has no checkpoint, so a second lost history barred every disk, though nothing had changed | The first history speaks for the log, as it would in two repairs | `TwoHistoriesWithoutAChangeCostADiskNothingAfterAWipe` |
| 50000084 | A backup ended with entries that no node saw. The history after a wipe was then a fork, whose tombstones vouched for nobody | They do if that history began with a repair, after all of the log, and its gap is open. The shard is still held | `RestoringAWipedLedgerCostsOnlyWhatWasRemovedMeanwhile` |
| 50001929 | Two lost histories | None | |

`ALostRemoveFromJustBeforeThatBatchIsNotUndone` and `NorDoesItUndoARemoveThatTheyHadNoRoomFor` check the other direction. The tester's script shows no harm. None of this was tried in the protocol's model.
A label that is held under another founding takes no tombstones, since its mark must also stand for later changes.

**The cost.** A witness's label is up to 128 KiB longer. A takeover writes one more entry for each shard that has a batch. Neither was timed.
More is held and less dropped, so `forget witnesses` releases more, with its usual risk: a remove that no mark has.

**Rejected on paper: go on holding in every case.** Nothing could ever prove those replicas sound. `forget witnesses` would have to drop them after all, or serve objects whose removal the pool has evidence of.

## Still open

- More changes are lost than a mark keeps: `AHeldDiskIsStillEmptiedWhenAnotherDiskTellsOfManyLostChanges`.
- The only later mark is of a node that was not among the four with tombstones (50000444), or its label had no room. 128 KiB is about 45 full lists, so a busy pool of 256 shards gains little.
- The marks tell of two lost histories, and the earlier has a change: `ButOneRemoveInTheEarlierOfThemStillEmptiesIt`.
  A draft of it removed a real object. Its [restore that nothing showed](../doubt.md#what-is-left), with the only witness dead, brought that back, and the repair did not end it again.
