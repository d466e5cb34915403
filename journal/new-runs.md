# A new run does not prove that the old one is dead

**The problem.** A node was its address and its *seat*: the port that it had bound, in one boot of one kernel. A new run in a seat took the old one's place on the roster, and ended the wait for its lease.
A clone of a running machine has the same seat. Three rounds of tests for clones ([identity.md](identity.md)) left one run that no server can tell from a crash: the original's stream is reset, and the clone dials.
The original then served removed objects for the rest of its lease, and had to be *ousted* and held when it returned.

**The rule.** The roster goes by run: the address and the incarnation. A change waits out an earlier run's lease, unless that run gave it up. Seats, the test for clones and ousting are gone.
Pools already did this when a node's machine rebooted, since that changed the seat. The work was to keep what a restart in a seat had made quick.

## What may still rest on a successor

A run is *succeeded* once another has answered at its address, until any server hears it again. That is a guess, so it decides only what costs no answer.

| What | Rests on | Without it |
| --- | --- | --- |
| Repairs begin at once | The run is succeeded, and its successor has listed its disks | In `NodesThatRestartInTurnLoseNothingThoughTheMetaServersRestartToo`, objects were lost on 8 seeds of 8, since a cold owner waited 6 s for the old run's inventory |
| Other keys do not wait for a disk's inventory | The index knew an earlier run at that address | Every change and miss would wait for it. Reasoned |
| The old run's keys are no misses meanwhile | A successor with disks is listing | An inventory of over 10 s would give misses. Reasoned |
| The run is forgotten after ten minutes | It is succeeded, and absent | After a cold takeover, every change would log a tombstone until an operator came |
| Its drives are counted once | It is succeeded | A node that crashed twice, or crashed and was drained, left a drive "left out" for good: `ADriveIsNotAwaitedOnceForEachRunThatHadIt`, 4 seeds of 4 |

A run that left only its disks leaves the log as soon as its successor has listed. At first its copies then vanished without [receipts](receipts.md), so an overflow emptied a drive that had been left out: `SoDoesOneThatIsLeftOutAfterAnOrderlyStop`, 4 seeds of 4.

Forgetting at first cost the original of a clone its objects, with no order: see [below](#a-run-that-returns-after-it-has-lapsed). The other choice was to keep every crashed run until `rangewell forget`. Then each crash would need an operator, and 1,024 would overflow the log.

**One guess can cost an answer, as it could before.** A member at whose address another run answers counts towards *closing* a view. The model shows both sides:

| A successor counts | The run | The cost |
| --- | --- | --- |
| Yes, which is kept | A quarter of the nodes are cloned, while the originals and one of the view's servers go on beyond a partition | Polls renew the originals' leases, and a removed object is read. In a pool of up to four, that is one clone |
| No | One of the view's servers is dead for good, and over three quarters of the nodes crash and restart | Changes wait for two hours, or for `forget` |

That choice has since been [reversed](bugs/clones-closed-a-view.md). The second is an ordinary power cut, and the guarantees promise that it needs no operator. The first stays among their assumptions.

## A run that returns after it has lapsed

A dead run and one that is only cut off look alike, and a bounded log must at some time stop logging for both. So nothing can prove a run that returns later. It used to drop its memory, which destroyed objects with no order.

| Option | Outcome |
| --- | --- |
| Never forget by time | After any crash and then any cold takeover, every put would wait for the ledger, for 16 million changes |
| Forget a run only once no object rests on it | A full pool sheds to one copy, so nearly every crash leaves such objects |
| Keep its receipts, and judge it as behind | It would need no operator. But each crash would leave 256 cells and 4 bytes in every head, until they were crowded out. Not built |
| Every stranger stays out, and no owner resets any | It deletes a rule. But a node that an operator has forgotten would need a second order, where it needs none today |
| **A stranger stays out unless an operator gave it up** | **Chosen.** It uses the state that migrated holds have, so `recover`, `status` and the alert needed no change |

The head has one stamp above all lapsed runs, and the latest 64 runs that an operator forgot. Past those 64, a forgotten run may stay out needlessly, which destroys nothing.
No model was changed: a node that stays out serves less than one that drops, and the orders to keep or drop are in [the model of recovery](recovery-model.md).

The simulator's check that no node stays out beside a sound ledger now spares a node that a story has marked `supplanted`. Random runs never do. The story that it replaces had to switch all checks off.

## Two clones of one process

A snapshot of a running node's memory has its incarnation, so both copies are one run. One's new stream is just what the other would open after a reset. A remove that one obeys leaves the other no tombstone: `ButTwoCopiesOfOneRunStillPassForOne`. Seats did no better.

| Option, none built | Why not |
| --- | --- |
| Every new stream is a new run | Each reset would cost a lease, and a run in the log |
| A stream from another source waits out the lease | A clone can have the same source, and a node can have two |
| Reset a run that comes back less synced than it was seen | Only the owner that saw it could tell, and not before the stale copy's lease had ended |

It is an assumption now, and a known issue.

## Crash loops

Each run takes about 60 KB in a server with 256 shards, and the roster never let one go. With seats, only reboots and new addresses added to it.

- **The log.** Over 1,024 absent runs raise the base, which costs a node that is only away its objects. So succeeded runs are forgotten at once while the log is half as full as that.
- **The roster.** A run's number is used again once no list names it, no index knows it, and it has been down for a minute. Entries may still have copies under that number. The next holder's inventory clears those, as it did for a restart in a seat.
  Numbers that are never used again were weighed. They need no such argument, but turn three arrays of each shard into hash tables.
- **Standbys** enrol a node only when a change names it. Otherwise two servers would keep each other's departed runs for ever. One that has let a run go, and is then told of a copy on it, begins its mirror again.

`ACrashLoopFillsNoRosterAndNoLog` has 1,600 runs beside an absent node, which keeps its object. The ten minutes are counted by each server, so they begin again when it restarts.

## Stored data

Lists keep their format. The seat and the host in them are ignored. A list that names two runs in one seat gives two nodes, and the earlier is forgotten after ten minutes: `ALedgerThatListsANodeTwiceCostsItNothing`.
An earlier release left no tombstones for a run that it had seen replaced, and could still name it in an old view. Such a run is believed if it returns. That takes a clone, or stale kept memory, in the 11 s before the upgrade.

## Tests that changed, for someone else to check

No checker of the simulator changed for this.

| Test | Change | Why |
| --- | --- | --- |
| `ANodeThatRestartsInItsPlaceIsKnownToHaveLostItsReplicas`, now `...HasLostItsReplicasOnceItsLeaseIsOver` | The miss is asked for after 11 s, not 1 s | The lease |
| `ANodeThatJoinedAfterATakeoverHidesNoMiss` | The holder crashes 11 s before the read, not 1 s, and so before the new node joins | The lease |
| `AKeyWithNoReplicaLeftCanBePutStraightAfterATakeover`, now `...ALeaseAfterATakeover` | 3.5 s became 14.5 s. It takes 13.1 s | The lease |
| `OneThatFailsToOpenDelaysNoStartAndCausesNoMissForALease` | After a cold takeover the miss may take 16 s, not 13 s: 4 s to gather nodes, and 11 s | The lease |
| `APoolWhoseNodesHaveAllRestartedWaitsALeaseOnlyIfTheyLostPower`, now `...WaitsOnlyALease` | After a crash too, the put has 18 s, not 7 s | The lease |
| `ListsOfNodesAreSweptOnceNoLogRefersToThem` | Its node says goodbye, where it crashed | Absent runs keep their lists in use |
| `MemoryThatHasOutlivedAnotherRunBringsNothingBack`, and the three of `KeepsARemovedObjectOfTheRunBefore` | One tombstone, not none. The latter have two absent runs, not one | The earlier run is absent |
| `ALedgerThatListsANodeTwiceCostsItNothing` | The absences end after 11 minutes | The same |
| `ButItStillDoesNotIfTheOriginalsStreamWasReset`, now `SoItDoesIfTheOriginalsStreamWasReset` | Asserts no harm | Fixed |
| `ANodeWhoseCloneHasPassedForItsRestartHoldsItsObjects`, now `NorIfItsServersHaveBeenWithoutALedger` | The other object is served with no operator. Its wipe is gone | Fixed |

These changed because a lost ledger now halts the pool. Other stories only gained the operator's `recover`.

| Test | Change |
| --- | --- |
| `ForgettingTheAbsentEndsTheTombstonesThatAWipeCosts` | Waits 2 s after the forget. A recovered log has a checkpoint until its owner next looks for disks |
| `NothingIsRemovedWhileAViewGoesOnBeyondAPartition` | Its wipe is now `NorIfTheLedgerIsWipedMeanwhile`, which expects no miss from the halted pool |
| `NorDoTheNodesBringBackAQuotaThatARestoreHasUndone`, now `ARestoreUndoesNoQuota` | Expects the later quota, which `recover` takes from whoever knows it |
| `NodesThatMissedAQuotaDoNotOutvoteOneThatHeardOfIt` | The witness is paused after `recover`, since no exchange of two steps is left to interrupt |
| `ANodeThatHoldsObjectsBackKeepsThemAndEnforcesAQuotaOnTheRest`, now `ANodeThatStaysOut...`, and `ButItsNamespaceStillExceedsAQuotaByWhatIsHeld` | The node stays out, and another takes the puts. The servers are not restarted |
| `AMarkThatComesLateStillShowsThatTheLogIsBehind`, `...IsNotDisowned` and two others | Look for a halt where they counted repairs of the log |
| `ANodeIsStillBehindAfterAnInventoryThatBrokeOff` | The server dies after 300 ms, not 600, by when the inventory had arrived. Why it now comes sooner was not traced |
| `NothingIsKeptOnceTheFirstReleaseHasServedThePool` | Deleted with the code for going back to 0.1.0 |
