# What became of the simulator's tests when the records went

The new metadata broke about 65 stories: 33 no longer compiled, and the rest failed. Others still passed, but no longer reached their case.
A model that had not written the new control plane went through them all. The rule was that a story is converted into one as strict,
or deleted if its subject is gone, and that only a promise that the design changes may change what it expects.

## Faults in the product that this found

| Fault | Story | Fix |
| --- | --- | --- |
| A put was acknowledged though one holder had lost power before the other committed. That was [an old bug](bugs/put-true-with-a-dead-replica.md) come back | `APutIsNotAcknowledgedWithAReplicaThatDiedBeforeTheOtherWasPublished` | If the commits take over 50 ms, the owner asks the holders again |
| A node that had just started joined the pool of a wrong ledger for good, and a restored backup of a replaced pool was served for a few seconds | `ANodeThatHasJustStartedDoesNotProveAWrongLedgerThatIsSlowToAnswer`, `APoolThatTheNodesHaveLeftDoesNotComeBack` | The 4 s for nodes to object count from when the server knows its pool, and it attaches no new node before that |
| After a wipe, a view that could not close held up every miss, for up to the outage limit | `NothingIsRemovedWhileAViewGoesOnBeyondAPartition` | Unnamed members count as silent after 11 s, as named ones do |
| A server that crashed every 7 s kept a dead node a member for ever, so no remove of its keys ended | `AServerThatKeepsCrashingDoesNotKeepADeadNodeInItsViews` | A healthy owner keeps a shard for up to 14 s more while a member is silent |
| A reader was sent to a relay whose order still waited for the standby, was refused, and went back to the holders | `LatecomersToACrowdAreServedByTheRelaysOnTheirOwnHosts` | The answer waits behind the order |
| A put that was aborted ended as *unavailable* in place of *busy*. That was a known issue | `APutThatFirstLosesItsMemoryDuringItsCommitIsBusy` | An abort comes before any tombstone, so it has changed nothing |

The crowd's story failed on one seed of eight, by 1%, which looked like chance. Over 40 seeds the holders had sent at most 7.00 times the object before the change, and now sent more on 25, up to 8.08.
My first guess, that a relay reached its parent too early, was wrong: shorter pauses there changed nothing.

The second had been hidden: its story made "an earlier pool" by a wipe, which now keeps the pool. Seven such stories now use `init --replace`.

## Stories that expect less than before

| Story | Now | Why |
| --- | --- | --- |
| `APoolWhoseNodesHaveAllRestartedWaitsALeaseOnlyIfTheyLostPower` | 11 s more after a loss of power. After a kill, 7 s as before | Listed: a member is silent at a cold takeover |
| `AnObjectIsNoMissWhileOneHolderDoesNotRefuseTheReader` | Only `accept_expired` reads succeed | Listed: a node that reaches no server stops serving |
| Both `AHolderIsNotLost…` | Never a miss, but readable only when the shard has moved or the link is back | Listed, if "the standby" means the view's. The holder does reach the map's standby, which its owner does not |
| `RemoveWaitsForAHolderThatOnlyTheOwnerBeforeLastKnew`, `…OnlyAServerThatHasLeftKnew` | The remove may say *false*, but only after a whole lease. It must still end the version | **Not listed.** A cold owner has no record to find |
| `StuckInventory.StillHoldsUpMissesAndPutsButNoRead`, which was `DoesNotKeepTheShardClosed`. `CountsIfItArrivesLateButUndoesNoChange` now cuts the node off for its changes | An expected failure | **Not listed, and open.** By invariant 6, one node that is heard but never ends its inventory holds up a cold shard's misses and changes |
| `APutInDoubtGivesUpIfItsOwnerAndEveryHolderHaveFailed`, which was `…MakesGoodEveryReplicaThatItsRecordHasLost` | *Unavailable*. With one holder committed it is still made good | **Not listed,** but prescribed: an empty index proves nothing |
| `APoolThatTheNodesHaveLeftDoesNotComeBack`, `ABackupOfAnEarlierPoolBringsNothingBack…` | Nothing comes back, but the pool serves only after another `init --replace` | **Not listed,** but prescribed: a pool's id never changes |
| `ANodeThatSleptThroughAWipeAndTheRestartOfAllOthersJoinsThemOnceItRestarts`, which was half of `ANodeOfAnEarlierPoolThatWakes…` | That node needs a restart | The same |

Three known issues stay, though they are not among the design's two cases that cannot be won: [a put that gives up](bugs/aborted-put-gives-up.md),
which the design prescribes, `AnEvictedObjectIsStillNoMissIfEveryServerMissesSomeNode` and `RepairsStillWaitWhileTheLedgerIsAwayHalfOfTheTime`.
Those two cases are `ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone` and `ANewNodeStillRevivesTheOldFileIfTheOthersAreAwayForLonger`.

## Stories that were replaced by one as strict

| Was | Is |
| --- | --- |
| `ACommitWhoseAnswerWasLost`, `ACommitArrivesAgainAfterItsVersionWasRemoved`, `ADeleteArrivesAfterItsOwnerWasReplaced` | `ATombstoneWhoseAnswerWasLost`, `AnEntryArrivesAgainAfterALaterOne`, `ATombstoneArrivesAfterItsOwnerWasReplaced` |
| `APutWaitsForAnOwnerThatIsAliveAndItsLedgerSlow`, `AServerOfTheOldPoolWakesWithAWriteToMake`, `APutJustAfterALongOutageWaits…`, `APutDoesNotWaitBehindAnotherNamespaces…`, `AWriterThatDiesAsItReplacesALostObject…`, `APutThatReplacesALostObjectOutlasts…` | The same, with a tombstone in place of the record |
| `HistoryThatAnotherTenantMadeRefusesNoQuietWriter`, `AFloodIsRefusedBeforeTheLedgerReportsIt`, `AShardWithMoreThanItsShareEvictsNothing…` | `AFullLedgerRefusesOnlyChangesThatNeedATombstone`, `AFloodOfTombstonesIsRefused…`, `ChangesLogNothingWhileEveryNodeIsInTouch` |
| `RecordsOfShardsThatAnEarlierPoolHadAreSwept`, `RecordsOfAnEarlierPoolKeepNoPutOut…` | `TheLogsOfShardsThatAnEarlierPoolHadAreSwept`, `RecordsOfAnEarlierReleaseKeepNoPutOut…` |
| `ANodeGetsNoCopyUntilItIsRegistered`, both `ANodeStaysRegistered…`, `ANodeThatDiedLongAgoDelaysNoRemove` | The same for views: `…UntilALoggedViewNamesIt`, both `ANodeStaysAMember…` |
| `AFlippedBitInARecordCostsNothing` | `AFlippedBitInALogCostsNothing` |
| `ADamagedRecordIsNotRebuiltFromANodeThatSlept…`, `ARecordThatARemoveMissed…`, `AMovedRecordIsNoReasonToBelieve…`, `ARemovedRecordIsNotRebuiltFromARepair…` | `ARuinedLogUndoesNoRemove`, `ARuinedBatchOfTombstonesUndoesNoRemove`, `ARuinedLogBringsNothingBackFromARepair…` |
| `ARecordThatIsMovedOrMisnamed…`, `ManyRecordsThatAreMoved…`, and the known issues `TwoRecordsOfAShardThatAreMoved…` and `ARecordThatIsMovedStillCosts…` | Both `ARuinedLogCostsNothing…` |
| The known issues `ALossOfWritesThatNoLiveProcessKnowsOf…`, `ALedgerThatForgetsAfterALongOutage…`, `AnOwnerThatFailsAfterLoadingForOverALease…` | They expect the object |
| Those in which a forgetful ledger began a new pool, and `AnHeirKeepsItsShardsUntilTheNodesHaveJoinedTheNewPool` | `forgetful_ledgers.cc`, in which it leads to a repair. A quiet pool logs nothing, so its backup was no longer out of date, and the servers now restart after it is taken |
| `ANewPoolTakesChangesWhileItWritesTheRecordsThatItHasRebuilt` | `AShardOpensBeforeItsTombstonesAreLoaded` |
| `AReplicaIsPublishedUnheardAndThePutIsAcknowledgedWithoutIt`, `AReplicaOfAnAbortedPutIsNotTakenForAnObject…` | A version that one node has committed is never aborted. The put must have two other replicas, and the unheard one undoes no remove |
| `WithoutTheLedgerCallsFailFastAndThenResume` | Reads must succeed, and changes and misses fail fast |
| `APutThatFailsLeavesALostObjectAsItWas` | Its first put is made 7 s sooner, since no placement lease follows the node's. It also has a put that is aborted |
| Those that stopped a put at its record, in `puts_in_doubt.cc`, `repairs.cc` and `repair_races.cc` | They stop it half prepared, decided or half committed, and each of those checks that it got there |
| `slow_takeovers.cc` | Three also check that polls renewed leases, which shows that the stall held the owner up |

## The changes to tests that came with the new control plane

| Change | Verdict |
| --- | --- |
| `CheckAcknowledgement` wanted the replicas complete at one time, and no longer readable at one time | **Looser than any promise allows,** and it hid the first fault above. A replica now counts from at most 55 ms before its commit. That is still looser than it was, and is the price of a put in two rounds |
| `MayBeReplaced` lost the records' exact answer, so any later upload excused the loss of an absent node's object | **Looser.** It now takes a commit, or a put's tombstone of that key in the ledger |
| `slow_records.cc` was deleted | **Half wrong.** `LogWriter` still has the timeout that follows the ledger's pace, so `AGroupIsNotSentAgainToALedgerThatIsKnownToBeSlow` is back. Groups no longer shrink, so `GroupsOfRecordsShrink…` stays deleted |
| `RecordWatch`, the sum of records and `record_budget_test.cc` were deleted | Right: their subject is gone |
| The excuses for a node that was away for 9 minutes, for a replaced ledger and for a slow record went | Stricter |
| Aimed faults strike at seals and log entries, in place of records | Right |

The checker has one new excuse, for promise 10. A node that has missed a change, whose tombstone the log has since lost, may drop a replica once, unless that is the last.
Only a story that has caused both can grant it, for one node and one key (`ExcuseDrop`).

## Planted bugs

Five went with the records and registries, 28 were rewritten, and 24 are new, which makes 95. Of those, 35 were planted and put to the stories nearest their subject, which caught 33.
The other 60 fit the source, but were neither built nor run. Two were missed, even after one story had been sharpened and another written for them. Neither was put to the random seeds.

- *A remove that doesn't wait for an earlier owner's leases.* The likely reason is that 3 s of silence and the wait for a renewal, 10.7 s together, already outlast a lease.
- *A lease that counts from its arrival.* I did not find out why, so `ALeaseCountsFromItsHeartbeatAndARemoveWaitsItOut` is not shown to test the first half of its name.
