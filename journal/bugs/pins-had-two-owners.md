# Ended pins came back, and refused ones were kept

**Who found it.** A tester who checked the record of calls, a model. Its fixer, a model, found the last row.

| How it showed | The cause | The fix |
| --- | --- | --- |
| After the meta servers restarted, 1.4% of the pins whose end had returned *true* were in force again. No node had failed | A new owner acted once one holder had listed the key | A pin or its end waits for unheard nodes as a remove does |
| With a holder paused for 0.6 s, a refused pin stayed on that holder | The refusal went only to those that had answered | It is an end like any other: noted, and sent to all that were asked |
| Or the pin said *true*, with a holder unpinned, or with a replica still on a disk | The holders said whether it had been pinned before, and a second round took the first one's pin for that | The entry says so. `was_pinned` is gone from the node and the wire |
| An ended pin came back with a holder that had been away, if the key had a new owner. A pin was lost if its owner and its holders crashed | The owner's note was not mirrored | It is two fields of the entry, and of each change that the standby is sent. The answer waits for the standby |
| A pin of an hour was ended, and made again for a minute. A holder that had been away for both kept the hour | No order could shorten a pin | Once a pin has been ended the entry is the whole truth, and the mender's order may shorten |

**Choices.**

- The note was a map beside the index, and is now in the entry. So it travels with whichever index the next tenure uses, and goes with one that is not whole. A packed entry grows by a byte or two.
- An end is noted as it is sent, and a pin when it has succeeded. An end that times out then leaves nothing that says *pinned*.
- To shorten, the owner could have ended the pin and made it again. An eviction could come between the two.
- The first draft waited only for nodes whose keys are unknown. A warm heir might then judge by a note that its predecessor had learned from a listing, and not yet mirrored. The remove's own rule covers that too.

**The cost.** A pin waits about 11 s for any silent node that may hold its key, and a round trip for the standby. The model has no pins, so the change was tried in the simulator alone.

**What is left** needs the owner and its standby both to lose their memory.

- An ended pin returns with a holder that was away through all of that. The other holder cannot say "ended" unless it remembers ends, in kept memory too, and it may have evicted the object. A tombstone would end the object. So it takes a new kind of entry in the ledger, and that was not built.
- A pin is lost if all its holders crash then as well. Only a ledger write for each pin, or pins on disks, would keep it.

**The tests.** These stories of `Pinning` failed on all four seeds before: `AnEndWaitsForAHolderThatANewOwnerHasYetToHear`, `ASlowHolderChangesNoRefusal`, `AnEndedOneStaysEndedThoughItsOwnerDiesWhileAHolderIsAway`,
`ItOutlastsACrashOfItsOwnerAndItsOnlyHolder` and `AndOneThatWasEndedAndThenMadeAgainIsNotAsLongAsBefore`.
Expected to fail: `ButAnEndedOneStillReturnsIfItsShardChangesHandsWhileAHolderIsAway` and `ButItIsStillLostIfEveryServerCrashesWithThatHolder`.

The tester's scripts now show 0 of 4,071 ended pins in force, and 0 of 10 refusals changed by a slow holder.
