# Tests that the closing fixes changed

This checks every change to an existing test, checker or allowance from `c08c5657` to `1e617b82`, after [the last such check](tests-changed-by-the-last-fixes.md).
A model wrote it, which had made none of the changes. A verdict comes from reading unless it names a run. Nobody else has checked the two remedies.

## Weaker, and mended

| What | What was weaker | Remedy |
| --- | --- | --- |
| `test_a_token_opens_its_namespaces_for_what_it_allows` | After one failure, it waited up to a minute for `serving` | It asserts that at once again. The failure was [an old bug of the status](bugs/not-serving-after-a-change-of-the-map.md), which now has its own test |
| `ALeaseCountsFromItsHeartbeatAndARemoveWaitsItOut` | It gained a timing of the lease, but so began to watch the holder only once that had ended, and no longer from the remove's return | The remove must still be under way when the lease ends |

The second was less of a loss than it looked. With a remove that waits for no lease planted, the form of `c08c5657` passed all 8 seeds too: the holder gets the order to drop the object, and only its answer is lost. So neither form checked the second half of its name. The mended one fails all 8.

## Narrower, for a right reason

| What | Why |
| --- | --- |
| `ButOneRemoveInTheEarlierOfThemStillEmptiesIt` has no random write errors on one node (`86706778`) | It asserts a known harm, which needs the remove in that node's label. Run with the errors, seed 3 of 4 fails only because the harm does not come: the disk stays held, and no check of a promise complains. Its twin without a remove keeps the errors |
| The planted needless repair gets two restarts for the benchmarks' checker | The checker is unchanged, and [had no repair to find](planted-bugs.md#what-had-become-weaker) in 2 of 37 runs. The tree with no bug must now pass two restarts. Why those runs made no repair is still not known |
| `test_views_in_lent_slabs_keep_no_other_namespaces_put_out` | Its old case, one loan, must now pass. The expected failure is left for 56 loans |
| `AHeldDiskIsStillEmptiedWhenAnotherDiskTellsOfOneLostRemove` is two stories | Its own case must now lose only the removed key. The harm is asserted with 64 more changes |

## As strict, or stricter

| What | Note |
| --- | --- |
| `SurvivorWatch` | The allowance of 55 ms for quick commits is gone |
| `Pool::Observe` | The checks get every loss that they got before, and more. It is [an earlier check's remedy](tests-changed-by-the-third-fixes.md) |
| `APutReplacesAHolderThatDiesJustBeforeTheOtherCommits`, `APutSucceedsJustAfterASlowNodesLinkIsMended`, `APauseSendsNoNodeToAServerOnTheOldFile` | Each asserted a harm, and now forbids it. The second runs all 60 rounds and must reach its case. The third pauses for 1.4 s and up, on both sides of the old 5 s |
| `AnOwnerWhoseRenewalsStillLandDoesNotSayThatTheLedgerIsLost` | Its four cuts keep their timing. A fifth put has no excuse |
| `NorIsMemoryOfTheRunBeforeTakenForTheLatest` | One more assertion |
| The other two tests of lent slabs in `test_zero_copy.py` | They keep their case, and have two more |
| `TheRecordsOfObjectsThatAreInBothTiersCountOnce`, `Witnesses::Return` | Code moved to helpers |
| `ALostObjectThatComesBackWhileAPutIsPreparedStaysAsItWas`, `ButASecondWipeStillCountsTheRecalledChangesAsMissed` | Both are new. The first was changed to catch its planted bug again, and the second gave half its seeds to a control |
| `expiry_start.cc`, `beside_waiting_reads.cc`, `stalled_holders.cc` | They changed with fixes that were undone. The first two are as at `c08c5657`, and the third is gone again |
| The simulated drive, `FakeDrive`, and SGLang's harness | Each has a new fault that is off unless a test sets it |
| Planted bugs | None is gone. Three follow their code, and do the same harm |
| `plant.py` and `catchers.json` | A last catcher that passes leads to the whole run. A script confirmed that each of the 251 exists, and is also run on the tree with no bug |
| `bench/figures/figures.yaml` | Newer results, with the same targets. No checker in `bench` or `src/bench` changed |

## Later changes, up to `116883bf`

None is weaker without a right reason. No checker or allowance changed.

| What | Verdict |
| --- | --- |
| `ARemoveAfterAWipeHoldsThoughNobodyKnewTheLostEpochs` | **Stricter.** Its old steps now run with no date, as `...OnlyServersThatHaveRestartedKnewTheLostEpochs`, which fails all 4 seeds if `lost_epoch` is not written. The dated story also has ignorant servers, and fails all 4 if only the date is taken out. Seed 312 and its check are unchanged. The fix [leaves more open](bugs/epoch-used-again-after-a-wipe.md#still-open) than it first said |
| `ASecondWipeDoesNotCountTheRecalledBatchAsMissed` | **Stricter.** It has the steps of `ButASecondWipeStill...`, and now forbids the harm on every seed |
| `ButARepairStillFindsNoRoomBesideIt` | **Another workload, for a right reason.** It asserts a known harm, which two fixes [made harder to reach](bugs/copies-took-all-that-was-saved.md). Its assertion and its control are the same. No test keeps the old case, with objects of 3 MiB, from getting worse again |
| `ATornLabelLeavesTheOneBeforeAndARottenSummaryCostsItsSegment` | Only its name changed |
| The planted recall of tombstones with a new date | It follows its code |
| `Program::missing_drives`, and SGLang's held matches | Off unless a test sets them |
