# A review of the tests and promises that changed between `9042ab2a` and `62197abb`

The reviewer was a model that wrote none of these changes. It worked only by reading: it built nothing, and ran no test and no planted bug.
It read all of `git diff -M 9042ab2a 62197abb --diff-filter=MDR -- tests bench`, and the changes to the manual. No file was deleted or renamed. Tests that were only added were not judged, and unchanged ones only where a changed one led to them.

The verdicts are *as strict*, *deliberate* (it follows from a documented change of behaviour) and **weaker**. They describe `62197abb`. Later commits may have mended them.

## Tests that became weaker

| Test | What changed | What would make it strict again |
| --- | --- | --- |
| `WithASoundLedgerNoNumberOfTakeoversKeepsAnythingOut`, now `...AThousandTakeovers...` | Its largest case went from 1,040 takeovers to 1,000. The story that has 1,040 sets `supplanted`, which silences the check "stays out, though the ledger is sound". It is the cost of a safe fix, but promise 10 still forbids it | Mark the even seeds of `AHistoryThatTheLogHasForgottenProvesNothing` as a known issue, and amend the promise |
| `Witnesses.NorIsOneThatLeftNoTombstoneForAForgottenNode`, now `NorIsOneThatPassedAForgottenNodeBy`, and `NorIfThePoolHasSinceGotItsFirstDisk` | They lost the assertion that there was no tombstone. The lost change now has a log entry that nodes witness, which is the other stories' case. A put can still pass a forgotten node by with no entry | End the version by a put, and restore the assertion |
| `Leases.NorIfItStillHadItsLease`, `Clones.ANodeThatAnOperatorForgotNeedsNoFurtherOrderThoughALaterRunHasLapsed` | Their text is the same. But their removes now log tombstones, which would end those replicas even if a forgotten node kept its memory | Expect an unchanged object to be dropped too |
| The planted bug "disks: a remove leaves no tombstone for a disk" | Deleted. The term that it struck out, `indexed` in `MayBeOnADisk`, still decides for puts | Restore it for puts, or delete the term if it is harmless |
| `test_no_old_object_is_read_once_init_has_replaced_the_pool` | The refusal beside a paused server is deliberate. But no server now wakes after the replacement with its old index, which the manual still allows once it is given up | Pause one of two servers, forget it, replace the pool and resume it |
| `test_keys_that_fail_alike_share_an_exception` | 4,096 keys in place of 65,536, with the bound in proportion. Its subject is the largest call | A list of 65,536 keys, and the old bound |
| `TheOperatorIsAskedAboutAWitnessThatNeverServed`, now `AServerThatKnowsOf...` | Stricter about the outcome. But nothing checks the words "even been up for a moment" any more | Check them in `test_a_roll_call_counts_only_on_the_operators_word` |
| `AReadIsStillUnavailableDuringARemoveThatIsOnlySlow`, `ButItsNamespaceStillExceedsAQuotaByWhatIsHeld` | The mark accepts any wrong outcome, where the old assertion named one | Add a bound beside the mark, as `StillGivesUpIfItsOwnerAndItsStandbyBothFail` does |
| `ButACopyThatIsTwentySecondsOldCanStillBeEmptied`, `ButOneThatItsNodeIsNoLongerGivenAtAnUpgradeIsStillEmptied` | One look in place of `ExpectNeverServed`. The second no longer counts the drives that are left out | Little is lost, since those described the bug |

## The other changes

| Test | What changed | Verdict |
| --- | --- | --- |
| `test_a_remark_revokes_nothing` | Its replacement expects the opposite, and that rewording ends the revocation | Deliberate |
| `test_a_revocation_holds_however_it_is_typed`, `test_arguments_are_not_taken_in_past_the_deadline`, `test_a_salts_chunks_can_be_erased` | More cases | As strict |
| `test_a_paused_node_keeps_its_objects_across_a_failover` | Waits for the shards, since `serving` is false with no node up | Deliberate |
| `test_any_one_meta_server_is_enough`, `test_all_threads_own_shards_and_fail_and_leave_together` | They name the pool | Deliberate: without an id, one server is no longer enough |
| `test_no_deposit_outlives_another_run`, with a paused custodian | Its replacement expects the node to wait, and keep its objects | Deliberate |
| `test_a_client_that_is_given_two_pools_does_not_connect` | Tolerates no connect | As strict |
| `test_a_client_that_hears_a_second_pool_late_uses_neither` | Its replacement expects a refusal to connect | Deliberate |
| `test_a_client_stays_with_its_pool_while_that_is_down`, `test_a_connected_client_still_gives_its_status_once_it_has_heard_another_pool` | The stranger comes after the connect | Deliberate |
| `test_a_token_has_only_so_many_calls_and_beyond_loopback_one_is_needed` | A new name and signature | As strict |
| `test_it_refuses_to_start_without_a_name_for_the_weights` | Its replacement expects an engine's unmarked keys to be refused always | Deliberate |
| `test_two_names_share_no_key_wherever_their_slashes_lie`, `bench/engines/lmcache_stores.py` | Marked keys, in the same numbers and sizes | As strict |
| `test_pages_that_are_taken_from_a_running_save_do_not_reach_the_pool` | Strips the padding. Every byte of the page is still compared | Deliberate |
| `test_the_newer_release_filters_under_eplb_too`, and SGLang's refused flags | The old expectation, and one more | As strict |
| The self-checks in `test_releases.py` | They are given too few sequences, must still preempt, and must leave nothing | As strict |
| `test_chart.py` | The address begins with `ID@` | Deliberate |
| The harnesses of `test_rollouts.py` and `etcd_test.cc` | New abilities, which are off by default | As strict |
| The membership model: `HasStuckView`, `SuccessorsClose` | A wider excuse for waiting, and a rule is gone | Deliberate: successors no longer close a view |
| The membership model: closings and newcomers | It follows the code. No check of safety changed | As strict |
| The receipts model | Lapsed holders, two rules and a check. Its seeds draw differently, and no lapsed holder returns to an earlier release | As strict |
| Thirteen planted bugs | Fitted to moved code. Each reads as the same fault | As strict, though not run |
| The simulator's `Truth::MapChanged`, `Pool::Map` and operator | The map's new cell, an admin's token, and the old ledger | Deliberate |
| `AKeyWithNoReplicaLeftCanBePutALeaseAfterATakeover` | A third node, which lives. The limit is the same, and a new story has the power cut | Deliberate |
| `NodesThatRunAgainAreEnoughSoonAfterAWipe`, `OneStillEndsTheWaitForOriginals...` | Turned round, for the safe rule on clones | Deliberate |
| `NothingIsRemovedWhileAViewGoesOnBeyondAPartition`, `AViewThatDiedWithItsServerHoldsChangesUp...` | *Unavailable* in place of a miss. Other keys must still miss | Deliberate |
| `ChangesLogNothingWhileEveryNodeIsInTouch`, `ANodeThatSaysGoodbyeCostsNoWaitAndNoTombstone` | Exactly one entry, the remove's | Deliberate |
| `ANodeThatWasForgottenByMistakeBringsNothingBack`, `ANodeThatIsForgottenBesideASleeper...`, `AnUnknownRunCostsTombstonesForTenMinutes`, `DoNotVouchForTheMemoryOfAForgottenNode` | They reach their cases by puts, or by an unchanged object | As strict |
| `OneThatIsLaterStaysOutWholeUntilItIsToldToDrop`, `OrToKeep` | The node has no receipts. The old case now expects more, in `SoDoesOneThatIsLater` | Deliberate |
| `ButTwoCopiesOfOneRunStillPassForOne` | Shows the stale copy with a lease, and names the violation | As strict |
| `ThoseOfANodeThatIsDownOutlastAnyChangesOfOtherKeys`, `AnOriginalThatNeverRanBesideItsCloneKeepsOnlyWhatHasAReceipt` | A crashed run's receipts last | Deliberate |
| `ARemoveStillSaysFalseOfWhatOnlyAHeldOneHas`, `AForkIsStillMissedOnceTheHistoryHasOverflowed` | Their replacements expect the right answer | As strict |
| `ANewNodeStillRevivesTheOldFileIfTheOthersAreAwayForLonger` | Split into a fixed case and a marked one | As strict |
| `Upgrade::UpgradeWith` | A forged log without tombstones has no receipts either | As strict: no release writes the other kind |
| The other stories and unit tests that got `KNOWN_ISSUE` or `KnownViolation` | The same condition, marked | As strict |
| `ANewObjectStillGoesFirstIfAllOthersAreBeingRead`, `ButOneStillReturnsIfAllThatKnewBetterAreGone`, `cut_links.cc` | Their comments no longer say "a known issue". The manual already had the first two as a limit and an assumption | As strict |
| `NewRuns::LargestRoster`, and the unit tests of the guard, relays, room and permissions | New signatures and fixtures | As strict |

## Promises

These became weaker, and are not recorded where they are promised:

| Promise | What is true now |
| --- | --- |
| 10, and "None of this needs an operator while the ledger is sound" | A node that sleeps through 1,024 terms of the view log needs an order, even with receipts. `limits.md` and `recovery.md` say so, but not `guarantees.md` or the changelog. Both count changes of the keeper, though a failed write begins a term too |
| 6, "A node that any meta server hears is not silent", and the same in `metadata.md` | It was never kept for a server without the ledger, and is now kept in part. Only the journal says what is left: see below |
| The assumption that a client needs only one live server's address | It also needs the pool's id, or else every address must answer or be known |
| The README's "Others become misses" | After a power cut that leaves a meta server dead they are *unavailable*, until `forget` or for 2.2 hours. The README's limits do not mention it |

These are recorded costs of fixes: that wait itself, a write to the ledger for every remove, a pin's wait for silent nodes, *busy* puts during a shrink, revocations in remarks, no unmarked keys for engines, fewer hits for salted state, and `exit` in a callback.
So is TLS 1.2 towards etcd, though the changelog lacks it.
The repair that takes a spare has moved from the assumptions to the known issues, which is stricter.

| Page | What is untrue, or contradicts another |
| --- | --- |
| `CHANGELOG.md` | An older section still tells other engines to set `unmarked_keys`. It gives `init --replace` 13 s, and `recovery.md` 14 |
| `recovery.md`, step 4, and `disks.md` | They imply that a remove writes to the ledger only after a recovery, or only with disks |
| `CONTRIBUTING.md` | It says that each open bug has a marked test. `APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce`, `ADrainEvictsNothingAndNorDoesARestartAfterIt` and `ANodeIsNotSilentWhileOnlyItsSmallPacketsReachOneServer` have no mark, and some entries have no test |
| `tests/sim/pool.h` | Its comment on `supplanted` names one of that excuse's two uses |

**Features.** None stands apart from a fix. The nearest are the chart's `etcd.clusterToken`, the `seconds` in the answer to `/v1/pin`, TLS 1.2 towards etcd, and dated puts, which only the connectors can use.

**Diaries.** The changes to the manual have none. A search of the added comments for telltale words found none.

## The claim about promise 6

> Once a quarter of the nodes stay with the ledger, the others' leases end, and an owner sees the same as if they had died, so promise 6's "a node that any meta server hears" cannot cover a server without the ledger.

**It holds for a full partition, and not for every server without the ledger.**

Take five nodes, an owner with the ledger, and a second server. Three nodes, one of which is the only holder, reach only the second.

| Run | The second server | The owner and its client get | The answer that is due |
| --- | --- | --- | --- |
| A | Has lost power, with those three nodes | Nothing from any of them | *Miss*, at last |
| B | Runs, but it and they are cut off from everything else | The same | Not *miss*, since a server hears the holder |
| C | Runs, and has lost the ledger, but reaches the owner | Its connections, and whatever it chooses to say | Not *miss* |

A and B look alike. Promise 6 alone does not make them need different answers, since it only forbids misses, and *unavailable* would do for both. The conflict is with the promise that lost objects become misses, and with the times in `failures.md`.
So one of the two must give way. The quarter does not make the runs alike: they are as alike with fewer, where the pool chooses *unavailable*. It is the point from which the holder's lease must end, so that the miss is of something that nobody can read. That is a sound place for the choice.

C does not look like A. Servers already talk to each other, for mirrors and forwarded calls. The owner learns nothing only because the design passes whom a server hears through the ledger alone.
So C is an open bug, if a mild one, since that holder serves nothing. It needs a fix, or an entry and a marked test. The assumption may cover only a server that reaches neither the ledger nor any server that has it.

**A lead, not run.** The leases do not end when the view closes, but up to 7 s later. `Closings::HasRunOut` clears `leavers_may_serve` as soon as it closes. If that is long after the partition began, nothing else holds up the miss, and the owner says *miss* of an object that is still being served.
`ARemoveWaitsOutTheLastRenewalOfAViewThatHasClosed` reaches that moment, and asks only about a remove. A stat there would show it. Keeping the flag until `closed + kRenewalWait` should mend it.
