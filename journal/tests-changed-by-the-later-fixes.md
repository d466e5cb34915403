# Tests and promises that the later fixes changed

A test that is wrong may be replaced only by one as strict. This checks the changes from `c9bc7784` to `8dd86035`, after [the last such check](tests-changed-by-the-bug-fixes.md), and then the checkers' older allowances.
A model wrote it, which had made none of the changes. The verdicts come from reading: nothing was built or run, and no remedy was tried.

## Weaker, worst first

| What | Was the old form wrong? | What is weaker | Remedy |
| --- | --- | --- | --- |
| The simulator's excuse for held replicas | Yes, once a ledger and a witness are both lost | The node's own word excuses a miss. One wipe or restore allows holds for the rest of the run. After any node's death, however unrelated, the check itself runs `forget witnesses`. So a needless hold that never ends passes | In `Truth::Poll`, clear `ledger_replaced_` and `marks_lost_` once every node has run with all its leases and no hold for 30 s since the last death or replacement |
| `AnOwnerWhoseRenewalsStillLandDoesNotSayThatTheLedgerIsLost` | Not shown. Its premise may have failed, but no cut lasted over 2 s, and changes are to wait for 4 | Its timing changed after it failed. Each cut now starts just after a renewal, and the gaps are longer | Delete the `Until` and the 20 ms before the cut. Accept *unavailable* only for a put that ends over 4 s after the last answered renewal was sent |
| `NodesThatWereCutOffThroughAWipeKeepWhatNoChangeHasEnded` | No: a running server now vouches | It restarts the servers so that there is a hold, and then has an operator end it. Its own case, with no operator, no longer runs | Do the added `Until`, `RestartMetas` and `AcceptTheRiskFor` only in a copy of the story |
| Quotas, in `docs/operations.md` under "Held objects" | No | Nothing on a holding node counts, not even new objects, and a hold can last for good. It is a known issue with no test | Exempt only held replicas from trimming. Until then, link that sentence to the known issue, and add a story |
| A clear's count, in `docs/managing.md` | No | It could only be short. It may now be too high as well | Move the new sentence to the known issues, and add a story of the excess |
| A replaced or resized drive, in `docs/operations.md` | No | Changes are logged for it until an operator runs `forget absent`. That is the price of awaiting drives | Name this step, and `forget witnesses`, beside "None of this needs an operator" in `docs/guarantees.md` |
| The simulator's excuse for clones | Only for the one story whose clone passes for a restart | Any node that is `cloned` may hold under a sound ledger, which covers two older stories too | Use a flag that only `ANodeWhoseCloneHasPassedForItsRestartHoldsItsObjects` sets |
| Three stories of relays in `crowds.cc` | Probably: nothing promises a relay by the crowd's end | They wait 500 ms more for any relay, though the reason covers only one that was opened for heat | In `AwaitFirstRelay`, wait only if a relay is already open |
| "No server waits for its standard error" | No | It now waits up to 50 ms in a second, so that a kill loses no line | None, if that price is accepted. The test of a full standard error is unchanged |

### The five slips

Three of [the corrections](bugs/documents-contradict-each-other.md) took the weaker of two statements. None changed the product.

| Statement | Weaker? | Remedy |
| --- | --- | --- |
| A lease and its margin; a meta server's memory | No | |
| The status page shows nothing of any one object | Yes, without a secret | Restore the sentence in `SECURITY.md` and leave hot objects off that page, or record this as a narrowed promise |
| No ordinary put waits for etcd | Slightly. The new "only if" is also false while a running node holds objects | Add "or a node holds objects", and link the known issue by which every put waits |
| One replica stays on the writer's host | In words. The exception was documented, and costs only locality | None |

## Weaker but right

| What | Why |
| --- | --- |
| `EmptyNodesDoNotOutvoteASurvivor`, `BeginWithAForgottenSync`, and the documents on a wiped ledger | Survivors now need `forget witnesses`. The witnesses are gone or silent, so [a survivor looks like a stale holder](doubt.md#what-is-left). The same reads follow |
| A remove or a clear waits while no node is in touch | Without a witness, a wipe could undo it |
| `TheStartWaitsForOneThatFailsOnlyForAMoment` is gone | It asserted the delay that was the bug. A story and a test on real processes check its purpose, no early miss, though for 8 and 9 s of the lease |
| `ForAHolderThatWasReplacedAndComesAndGoesAgain` asserts the needless repair, and its planted bug is gone | Both came with a fix that was undone. It is a known issue again |

## As strict, or stricter

| What | Was the old form wrong? | Note |
| --- | --- | --- |
| `PutsEvictIdleObjectsBeforeThoseInMidRead` | Yes: a read that has not reached the node is not being sent | It awaits each read's first bytes, and still demands that all are under way after the puts. Real processes are tested again too |
| `DoNotVouchForTheMemoryOfAForgottenNode` | Its premise lapsed: removed drives are now awaited | It forgets them first, and still asserts that no tombstone is logged |
| `AShardThatANodeHadToDropIsRebuilt` | Its premise lapsed: one lost tombstone costs no shard | It loses 65, and still demands the drop and then the repair, in the same time |
| `NoneUndoesARemoveThatTheLedgerHasLost` | The product changed | It demands a miss during the hold, and the drop after it |
| `AnObjectOverAQuotaThatHasJustBeenSetIsNotStored` is gone | Its mechanism is gone | The test with 60 tenants is an ordinary one again, and there is a story |
| Tests that asserted a known harm, in `open_doubts.cc`, `disks.cc`, `empty_ledgers.cc`, `expiry_start.cc`, `puts_in_doubt.cc`, `closed_views.cc`, `cut_links.cc`, `leases.cc`, `quotas.cc`, `repair_speed.cc`, `expiries_test.cc` and `tests/known` | They recorded bugs | Their successors assert the right behaviour, or the part of the harm that is left |
| `MissedChanges`, and promise 10 | Too wide | Both are narrower. The check still excuses any lost tombstone in a shard that has ever filled a batch |
| `Pool::HandOver` | No | It excuses no held replica. The audit now fails a replica that is held on a sound drive |
| The model's default | It had the rules of `217af9ec` | The default has narrower excuses, and skips three inner invariants. `make test-model` still runs the old form on the same seeds. The product [departs from both](doubt.md#in-the-product) |
| Planted bugs | They no longer fitted | None from before `c9bc7784` is gone. The reworded ones follow their code |
| `identity.cc`, `returning_nodes.cc`, the simulated world, and the tests of certificates, revocations, logs and deployment | No | They have more seeds, faults or assertions |

`bench/check` and `docs/tenants.md` did not change.

## The checkers' older allowances

| Allowance | Do the promises give it? | How to remove it |
| --- | --- | --- |
| Simulator: a repair after an unreported eviction, or one of which a cut-off owner has not heard | **No.** Promise 11 says that evicted replicas are not rebuilt. It is a known issue | Have `RepairWatch::OwnerMayCountOn` return `replica.gone == kForever`, and delete `ReviewInventory`. Seeds will fail until a node reports an eviction before making it |
| Simulator: a node that knows no live meta server | Yes, as an assumption. It counts from 5 s, where a repair must wait 6 | |
| Simulator: a lost `init --replace` | Yes: the ledger must keep its writes | No run is known to reach it, so delete the use of `replaced_pool` in `Strays` |
| Simulator: a replica counts from 55 ms before its commit | **No,** if promise 1 means readable at one time | Set `kQuickCommits` to 0. The owner must then confirm every round of commits, which costs a round trip |
| Simulator: in a drain, any node that died, was damaged or evicted is a lost holder | **Not quite.** `Truth::CouldSpare` now also counts who had the object, but after an eviction an unrelated node can still make up `lost` | Count in `lost` only nodes with `found_damaged` or `LostSince` |
| Audit: a put that expired unseen | Yes: promises 3 and 18 | |
| Audit: a miss while drives move | Yes, once the old node has restarted without the drive: promise 6. Not before that | In `on_moving_drive`, require that the call ended after that restart |
| Model: a remove holds only on nodes of the log's roster | Yes: it takes a restore that nothing shows | Only the earlier rules use it |
| Audit: a damaged drive excuses its node's other drive | **No.** A disk costs only what it cannot read | Name the drive in the replica log and in the fault, and compare them in `on_bad_drive` |
| Audit: a kept replica in memory and on a drive counts twice | **No.** A restart keeps every object | In `kept` in `cluster.py`, count distinct replicas, and drop the `min` |
| Audit: *busy* from a pool that is well is only counted | **Only in an overload,** by promise 9 | In `available`, fail it unless the scenario is full or overloaded |
| Audit: S13, S14, E1 to E3, E5, E6, D19 and D23 to D27 of [its list](../tests/audit/PROMISES.md) are not checked | These are gaps, which the list marks | Add probes. D23, D25 and D26 need no engine, second user or old release |
| Benchmarks: the eviction of any version that appeared during a put excuses a miss | **No:** promise 6 | Record each put's version, and have `KeyHistory::ReplicasOf` return only that one's replicas |
| Benchmarks: a later read is put down to a relay | **Only if there was one** | Let `by_relay` also require a sample with `relaying` above 0. To be exact, log relays |
| Benchmarks: any sickness is a silence that excuses a repair | **No.** Nothing is rebuilt for a slow node | Delete the loop over `sicknesses_` in `Outages::SilencesOf`. Heavy loss of packets is an outage already |

## What became of the simulator's remedies

A fixer, a model, tried them. [The runs](seeds.md#lost-ledgers) from then on had the narrower checks.

| What | Outcome |
| --- | --- |
| The excuse for held replicas | Applied. No story or seed failed for it. Few seeds have 30 calm seconds before their end, so an unrelated death still excuses most holds there |
| The excuse for clones | Applied, as `Program::ousted` |
| `AnOwnerWhoseRenewals...` | Applied: it has its old timing, and passes |
| `NodesThatWereCutOffThroughAWipe...` | Split in two. **The old form failed 4 of its 8 seeds,** since a running server vouches only if the shard comes back to it. So the story without an operator has one meta server, and not two |
| `AwaitFirstRelay` | Applied, and passes |
| `lost` in a drain | Applied. A node must have had the object, and also a fault or an eviction, or two drains could excuse each other |
| `replaced_pool` | Deleted, and put back. 50000864 and 50001192 lose an `init --replace` that no node had obeyed, which the promises allow |
| `Pool::HandOver` | It excused more than the promises do: any failed write during the stop excused a whole drive. That is gone, and 1,200 seeds with drives passed. A replica that it has excused is now checked again if its drive comes back |
| `MissedChanges` | Unchanged. By reading, it is narrower than promise 10. But **no check follows a replica on a disk until its node has judged it,** so only stories notice a disk that is emptied without need |
| `OwnerMayCountOn` | Without it, 1 of 3,600 seeds fails (10401661). It stays, for [the reasons given](bugs/needless-repairs.md#still-open), with its story and known issue |
| `kQuickCommits` | At 0, 7 of 900 seeds fail. With the owner confirming every commit, none of those 900 does. That was not kept: it costs each put a round trip and two messages for each replica, and no caller can tell the difference, since a holder can as well die just after confirming. It now has a story and a known issue |

## What became of the benchmarks' and the documents'

The lead developer, a model, tried them. Each of the three has a test in `tests/bench/judge_test.cc` that failed before.

| What | Outcome |
| --- | --- |
| Any sickness excuses a repair | Removed |
| A later read is put down to a relay | Only if a sample within a lease shows a relay, or there is no sample. Which object was relayed is still not known |
| The eviction of any version that appeared during a put | Not if another acknowledged put must have made that version. A client is not told its put's version, so the rest stays |
| A clear's count | It is a known issue, with a story |
| "None of this needs an operator" | The promise stands, and says where the product falls short |
| The status page without a secret | Unchanged. Hiding hot objects would take away what `217af9ec` documents in `operations.md`, so that promise of `SECURITY.md` is narrower than it was |
