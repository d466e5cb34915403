# The outcome of the bug fixes since `217af9ec`

**Most of the listed bugs are fixed, but the pool can still lose objects and answer wrongly, and every tester found more.** The [README](../README.md#known-issues) has what is open. [outcome-of-0.2.0.md](outcome-of-0.2.0.md) has the earlier work.

Testers, all models, made the numbered list. A model that wrote none of the code wrote these verdicts, and ran nothing.
It read each entry and the known issues, and checked that the tests which they name exist. It read the assertions of only a few. That a test failed before its fix is its entry's word.

| Verdict | Meaning |
| --- | --- |
| Fixed | The listed case no longer happens, and a test guards it |
| Fixed in part | Some of it still happens |
| Impossible | The entry shows two runs that look alike and need different answers |
| Tried | A fix was built, and failed or was undone |
| Not reached | Nothing was built. Options on paper are no attempt |

The last column has what is left, with its own verdict and the test that shows it. There, tests in `CamelCase` assert today's behaviour, and those named `test_...` are expected to fail.

## 1. Wrong answers

| | Bug | Verdict | What is left |
| --- | --- | --- | --- |
| 1.1 | [Servers see a node at two source addresses](bugs/two-source-addresses.md) | Fixed | The fix lets [a cloned machine](identity.md) pass for a restart: `ButItStillDoesNotIfTheOriginalsStreamWasReset` |
| 1.2 | [Blocks that were never computed are saved](bugs/never-computed-blocks-saved.md) | Fixed | |
| 1.3 | [A decoder saves other weights' state](bugs/decoder-saved-others-state.md) | Fixed | |
| 1.4 | [A disk is believed for its label's number](bugs/disk-known-by-a-counter.md) | Fixed | |
| 1.5 | [Dead versions after going back to 0.1.0](bugs/going-back-a-release.md) | Fixed | An old server that runs for under 2 s can go unnoticed. No test |
| 1.6 | [A `ttl` runs before the commit](bugs/ttl-began-before-the-commit.md) | Fixed | Some such puts now fail: `APutWhoseDateNobodyKnowsIsNotAcknowledged` |
| 1.7 | [A node expires an object early](bugs/expired-early-after-a-silence.md) | Fixed | |
| 1.8 | [A listing lacks objects whose removes failed](bugs/listing-guessed-at-a-remove.md) | Fixed | |
| 1.9 | [A stopping node causes false misses](bugs/labels-in-reverse.md) | Fixed | |
| 1.10 | [A one-token answer shows its stop token](bugs/stop-token-shown.md) | Fixed | |
| 1.11 | Weights differ unseen, by [a further file](bugs/weights-named-in-part.md) or by [code that writes to them](bugs/weights-changed-unseen.md) | Fixed in part | The code is impossible: `test_so_is_code_that_finds_the_weights_without_asking_the_worker`. Weights outside a model's tensors were not reached: `test_so_is_one_that_it_keeps_anywhere_else` |
| 1.12 | [A remove says *false* after a cold takeover](bugs/remove-says-false-for-a-silent-holder.md) | Impossible, within the promised 11 s | Only the documents changed. `ARemoveSaysFalseOfASilentHoldersObjectOnlyIfAStatAndAListingLackItToo` |

## 2. Objects lost in plain use

| | Bug | Verdict | What is left |
| --- | --- | --- | --- |
| 2.1 | [Drains, repairs and reads make a quota evict](bugs/copies-counted-against-a-quota.md) | Fixed | The fix lets a namespace [exceed its quota](quotas-and-disks.md#the-price). That was [tried](bugs/tighter-quotas-evicted.md): `ADrainEvictsNothingAndNorDoesARestartAfterIt` |
| 2.2 | [Copies evict when the disk's records are full](bugs/drain-filled-the-disk-records.md) | Fixed | |
| 2.3 | [A drain overwrites a full drive](bugs/drain-overwrote-a-full-drive.md) | Fixed | |
| 2.4 | [Kept memory is dropped for a stale run](bugs/kept-memory-of-a-stale-run.md) | Fixed | |
| 2.5 | [A crash loses objects just carried on](bugs/moved-before-a-label.md) | Fixed | |
| 2.6 | [A stop runs out of descriptors](bugs/stop-ran-out-of-descriptors.md) | Fixed | |
| 2.7 | [A stop outgrows the memory limit](bugs/stop-needed-memory-twice.md) | Fixed | |
| 2.8 | [A restart evicts within a quota](bugs/outgoing-replicas-not-counted.md) | Fixed | |
| 2.9 | [`up` deletes a crashed pool](bugs/up-deleted-a-crashed-pool.md) | Fixed | |
| 2.10 | [`up` and `token` overwrite keys](bugs/up-and-token-overwrote-keys.md) | Fixed | |
| 2.11 | [`down` stops another folder's pool](bugs/down-went-by-spelling.md) | Fixed | |
| 2.12 | [Spares are shed for a keeper whose drive failed](bugs/keeper-with-a-failed-drive.md) | Fixed | An idle drive's failure [takes up to 7 s to notice](bugs/keeper-vouched-for-a-hung-drive.md). No test |
| 2.13 | [A repair takes a cut-off keeper's spare](bugs/keeper-cut-off-from-the-meta-servers.md) | Fixed in part | A window of 1 s: `ARepairStillTakesASpareWhoseKeeperHasOnlyJustBeenCutOff`. Puts shed as before |
| 2.14 | [A busy relay costs last copies](bugs/busy-relay-cost-last-copies.md) | Fixed | A put still evicts after waiting 200 ms. No test |
| 2.15 | [Read objects are overwritten on an idle drive](bugs/read-objects-overwritten.md) | Fixed | |
| 2.16 | [A restart forgets uses and ages on disk](bugs/read-objects-overwritten.md) | Fixed in part | Ages are lost without kept memory. Not reached, no test |
| 2.17 | [Objects with attributes never reach the disk](bugs/attributes-never-reached-the-disk.md) | Fixed in part | They leave a drive a little too soon. No test |
| 2.18 | [Concurrent puts evict a small tenant](bugs/flood-evicts-a-small-tenant.md) | Fixed | One huge put still does. Tried: `ALonePutOfMostOfTheNodeIsStillTaken` |
| 2.19 | [Less memory drops the newest objects](bugs/less-memory-dropped-the-newest.md) | Fixed | |
| 2.20 | [Copies stop beside empty drives](bugs/no-copies-onto-empty-drives.md) | Fixed | |
| 2.21 | [A lost replica is never rebuilt](bugs/failures-taken-for-evictions.md) | Fixed | [A later find](bugs/many-losses-pass-for-evictions.md) leaves one case. No test |
| 2.22 | [A namespace stays at four times its quota](bugs/outgoing-replicas-not-counted.md) | Fixed | See 2.1 |
| 2.23 | [A small drive rewrites itself](bugs/small-drive-rewrote-itself.md) | Fixed | |
| 2.24 | [Two changes of holders cost a replica](bugs/successor-told-too-soon.md) | Fixed | |
| 2.25 | [A last copy is dropped for no reason](bugs/saved-after-the-last-label.md) | Fixed | |
| 2.26 | [New objects are evicted ahead of old ones](bugs/new-objects-evicted-first.md) | Fixed in part | `ANewObjectStillGoesFirstIfAllOthersAreBeingRead`. Placing puts where idle objects are was not reached. A small, hot `slice` [still fails 5 to 6% of reads](bugs/evicted-in-mid-read.md) |

## 3. Doubt ends in a dead version or a loss

| | Bug | Verdict | What is left |
| --- | --- | --- | --- |
| 3.1 | [A wrong date and a restore undo changes](bugs/wrong-date-undoes-changes.md) | Fixed in part | After 272 takeovers: `AForkIsStillMissedOnceTheHistoryHasOverflowed` |
| 3.2 | [A noticed wipe undoes removes](bugs/noticed-wipe-undoes-removes.md) | Fixed in part | [Impossible](doubt.md#what-is-left) without holding sound objects: `AWipeStillUndoesARemoveThatOnlyANewcomerWitnessed`. The fix can need an operator: `AHolderServesNewObjectsAndAnOperatorCanHaveItServeTheOld` |
| 3.3 | So do [three mishaps](bugs/sync-forgotten-by-a-restore.md), or [two copies of a ledger](bugs/split-by-a-moved-ledger.md) | Fixed in part | The mishaps are fixed. Two copies, or a restore with no witness left, are [impossible](doubt.md#what-is-left): `ANewNodeStillRevivesTheOldFileIfTheOthersAreAwayForLonger`, `ABackupOfAnEarlierPoolIsStillServedIfEveryNodeOfTheLaterOneIsGone`. Reproduced, with no fix tried: [a wrong ledger in a partition](bugs/a-wrong-ledger-took-the-pool.md), and [a client](bugs/client-joined-the-wrong-pool.md) or [a node](bugs/two-pools-in-one-list.md) that first hears the wrong pool. Each entry names its test. [A stranger that ends a pool](bugs/stranger-ends-a-pool.md) no longer does |
| 3.4 | [A late ledger empties every disk](bugs/late-ledger-emptied-disks.md) | Fixed | Going back to it can now [undo changes](stand-ins.md#what-is-left): `ADiskWhoseNodeDidNotRunMeanwhileStillUndoesAChange` |
| 3.5 | [An empty ledger costs kept memory](bugs/empty-ledger-took-kept-memory.md) | Fixed | |
| 3.6 | [An empty pool shuts the survivor out](bugs/empty-nodes-outvoted-a-survivor.md) | Fixed in part | `AHolderThatComesAfterANewPoolHasServedKeepsItsObjectsButStillStaysOut` |
| 3.7 | [Read errors at a start empty a drive](bugs/failed-read-taken-for-damage.md) | Fixed | |
| 3.8 | [A disk that is left out, or a copy, is emptied](bugs/disk-left-out-for-two-seconds.md) | Fixed in part | The copy was not reached: `ButACopyThatIsTwentySecondsOldCanStillBeEmptied` |
| 3.9 | [A full drive is emptied by a restart](bugs/full-drive-emptied.md) | Fixed in part | The loss is fixed. Reserving the file on btrfs was not reached. No test |
| 3.10 | [A wipe or restore empties stopped nodes' disks](bugs/repaired-log-bars-sound-replicas.md) | Fixed in part | [Seeds](seeds.md#lost-ledgers) still drop held disks at a second repair, [a third as often](bugs/held-shard-dropped-for-a-later-label.md). `AHeldDiskIsStillEmptiedWhenAnotherDiskTellsOfManyLostChanges` |
| 3.11 | [A stall of 5 s destroys objects](bugs/failed-read-taken-for-damage.md) | Fixed | |
| 3.12 | [One lost write costs whole shards](bugs/repaired-log-bars-sound-replicas.md) | Fixed in part | It still does if no witness has the tombstone: `AShardThatANodeHadToDropIsRebuilt` |
| 3.13 | [A wipe resets quotas and settings](bugs/settings-lost-in-a-wipe.md) | Fixed | Quotas [can lapse, or an old one return](bugs/quotas-off-after-a-wipe.md): `QuotasWaitForAServerThatDiedWithTheLedgerOnlyIfTheNodesDidToo`, `ButOneStillReturnsIfAllThatKnewBetterAreGone` |

## 4. Crashes, hangs and security

| | Bug | Verdict | What is left |
| --- | --- | --- | --- |
| 4.1 | [A revocation with a remark or a list is lost](bugs/revocation-lost-to-its-spelling.md) | Fixed | Now [a remark can revoke](bugs/remark-revoked-a-token.md). Tried: `test_a_remark_is_told_from_a_revocation_that_is_appended_to_it` |
| 4.2 | [One bad drive keeps its node down](bugs/bad-drive-kept-its-node-down.md) | Fixed | Neither systemd nor a kubelet ran the recipes |
| 4.3 | [`prompt_logprobs` ends the engine](bugs/first-request-with-prompt-logprobs.md) | Fixed | |
| 4.4 | [A failed `stat` closes the ledger](bugs/failed-stat-closes-the-ledger.md) | Fixed | |
| 4.5 | [Changes wait for the dead too readily](bugs/closed-view-was-not-logged.md) | Fixed | |
| 4.6 | [OpenSSL's settings abort the caller](bugs/openssl-settings-abort-the-client.md) | Fixed | |
| 4.7 | [A call in an exit handler hangs](bugs/call-in-an-exit-handler-hangs.md) | Fixed in part | Not reached: `test_an_exit_handler_may_wait_for_another_threads_call` |
| 4.8 | [A stalled log freezes a server](bugs/stalled-log-freezes-a-node.md) | Fixed | |
| 4.9 | [Disk settings depend on their source](bugs/disk-settings-depend-on-their-source.md) | Fixed | |
| 4.10 | Keys are stuck behind [a bad link](bugs/deaf-owner-keeps-its-shards.md), or [one at each server](bugs/one-link-hid-evictions.md) | Fixed in part | `ANodeIsNotSilentWhileOnlyItsSmallPacketsReachOneServer`. The second was tried: `AnEvictedObjectIsStillNoMissIfEveryServerMissesSomeNode` |
| 4.11 | [SQLite's first page](bugs/first-page-stops-the-pool.md), [a flapping ledger](bugs/stalls-put-off-repairs.md), [stalled etcd backups](bugs/stalled-snapshot-evicts.md) | Fixed in part | The backups were not reached: `test_writes_resume_though_no_guard_ends_the_stalled_snapshots` |
| 4.12 | [A takeover stalls in a large pool](bugs/takeover-read-all-logs.md) | Fixed | Shown only in the simulator. On 300 nodes neither release stalled |
| 4.13 | [An unusable certificate is taken up](bugs/unusable-certificate-taken-up.md) | Fixed | |
| 4.14 | [A local client grows a node](bugs/old-slabs-kept.md); [a view keeps puts out](bugs/views-kept-puts-out.md) | Not reached | `test_a_client_cannot_keep_the_slabs_that_a_node_has_given_up`, `test_views_in_lent_slabs_keep_no_other_namespaces_put_out` |
| 4.15 | [Another user takes a socket's name](bugs/socket-names-taken.md); lent pages outlive a token | Fixed in part | Such a node shares no memory. Lent pages, and the rest of [what is not defended](../SECURITY.md#not-defended-against), were not reached. No test |

## 5. Other promises

| | Bug | Verdict | What is left |
| --- | --- | --- | --- |
| 5.1 | Reads of a healthy holder fail [in a failover](bugs/reads-failed-through-a-failover.md) or [a restart](bugs/late-news-of-a-restart.md) | Fixed in part | `AReadStillDoesNotWaitIfTheNewsOfTheRestartIsLost`. Not reached: `ReadsGoOnIfTheOwnerAndTheLedgerDieBeforeANewViewHasSpread`, and with no test the failed or slow reads of `rack`, `chat` and `outage` |
| 5.2 | [Calls end late](bugs/late-when-preempted.md) | Tried | `test_a_call_ends_in_time_in_a_process_that_gets_no_processor`. The other three in `tests/known/test_late_calls.py` had no new attempt |
| 5.3 | [`put_many` with attributes ends late](bugs/put-many-with-attributes-ends-late.md) | Fixed in part | Its script shows harm again on the last machine: `test_a_put_many_with_gigabytes_of_attributes_ends_in_time` |
| 5.4 | A put [gives up early](bugs/aborted-put-gives-up.md), or is [*busy* after the faults](bugs/puts-busy-after-a-cut.md) | Fixed in part | Impossible: `APutThatADeadOwnerHadDecidedStillGivesUpIfAHolderDiesToo`. Not reached: `StillGivesUpIfItsShardChangesHands` |
| 5.5 | [Needless repairs](bugs/needless-repairs.md) | Fixed in part | Tried: `ButThereStillIsOneIfThatHolderMeetsANewOwner`. Impossible: `ButThereStillIsOneIfANodeDiesBeforeItCanReportAnEviction` |
| 5.6 | [A stray replica](bugs/stray-replica-after-the-faults.md) | Fixed | |
| 5.7 | Every other known issue | Fixed in part | See below |
| 5.8 | [The replica log wrongly says "evicted"](bugs/evicted-in-the-log-but-served.md) | Fixed | A later line takes it back |
| 5.9 | [The chart ignores `meta.replicas`](bugs/chart-ignores-meta-replicas.md) | Fixed | |
| 5.10 | [A large read refuses ranges](bugs/many-ranges-refused.md) | Fixed | |
| 5.11 | [The documents contradict each other](bugs/documents-contradict-each-other.md) | Fixed in part | Three contradictions stay, with no test. One was settled by [a weaker promise](tests-changed-by-the-last-fixes.md) |

| Within 5.7 | Verdict | What is left |
| --- | --- | --- |
| [A slow drive is never given up](bugs/slow-drive-never-given-up.md) | Fixed in part | `ButOneThatTakesFourSecondsForEachReadIsStillNotGivenUp` |
| [A slow drive's reads are *busy*](bugs/disk-reads-all-busy.md) | Fixed | Shown only in unit tests |
| [A short connect fails at a hung address](bugs/one-address-of-a-name.md) | Fixed in part | etcd's addresses are still tried in turn. No test |
| [Puts are *busy* while reads are refused](bugs/hurried-reads-refused-puts.md) | Fixed in part | The known issues name no test |
| [No *miss* with no node up](bugs/no-miss-without-nodes.md) | Impossible, as shown earlier | `test_an_object_becomes_a_miss_when_every_node_is_silent` |
| Stalls with a million objects; failed reads after a large cut; heartbeats in step; starved takeovers; overloaded benchmarks and `chaos --disks`; cold TLS clients; writers that do not give way | Not reached | Only benchmarks and the audit show any of them |
| Limits that the manual allows: misses for a node whose inventory keeps breaking, surplus copies beyond a quota, cached reads just after an expiry, a forgotten process that still runs | Not reached | No expected failure |

## 6. Tests that can't be trusted

| What | Verdict | What is left |
| --- | --- | --- |
| [Five planted bugs go unnoticed](seeds.md#the-planted-bugs) | Fixed in part | The answer about an old entry is still missed |
| The allowances of [the audit](audit-allowances.md) and [the simulator](tests-changed-by-the-later-fixes.md#what-became-of-the-simulators-remedies) | Fixed in part | No check of the simulator follows a replica on a disk until its node has judged it |
| [Unsteady tests](steady-tests.md), and three failed stages of CI whose logs are lost | Not reached | |

## The seeds

A seed means its run only at `217af9ec`. So *fixed* means that its cause was found there, and has a test.

| Item | Seeds | Verdict |
| --- | --- | --- |
| 1.7 | 43005421, 45001871, 45004507, 45016602, 45020023 | Fixed |
| 1.9 | 43000759, 43004684; 28003419 | Fixed; the check was wrong, and was changed |
| 2.4, 2.25 | 5037423, 22505531, 27504259, 27513829 | Fixed |
| 2.21 | 5023848, 45001734, 45009099, 45010358 | Fixed |
| 3.2 | 23002093 | Fixed, by a cause that was read and not traced |
| 3.6 | 3078655, 23002238 | Fixed, but see what is left of 3.6 |
| 4.5 | 11100203, 43003516, 10000367 | Fixed |
| A lead | 45017191 | [Fixed](bugs/map-guard-repeated-after-a-wipe.md) |
| 5.2 | The audit's 9010931 | Tried. It did not fail again |
| 5.4 | 5031724 | Not reached: no entry names it |
| 5.5 | 13005098, 14001462, 23002814; 13001185 | Fixed; changed, with no test |
| 5.5 | 1966, 4006655, 13005733, 13008955, 15010534, 15015601, 15020641, 15023877 | Fixed in part |
| 5.5 | 3077322; 13012732 | The check missed a real cause; impossible |
| 5.6 | 27507808 | Fixed |

## The leads

| Section | Verdict | Leads |
| --- | --- | --- |
| 1 | Fixed | [LMCache's identity](bugs/lmcache-kernels-unnamed.md); [a front end's hashes](bugs/front-ends-hashes.md); [a node from a disk counts as known](bugs/member-from-disk-taken-for-known.md); [a commit ahead of its tombstone](bugs/commit-ahead-of-its-tombstone.md); [repeats in `put_many`](bugs/repeated-key-won-twice.md); [other ranks' experts](bugs/experts-of-other-ranks.md), by a refusal |
| 1 | Run, and not reproduced | [SGLang's late attaching; a hit and a miss on vLLM 0.36; answers under load; asynchronous scheduling](engines-leads.md). [GPU code ran once](into-the-gpu.md#the-first-run-on-a-gpu), and had [one late call](bugs/first-gpu-call-late.md) |
| 1 | Not reached | The page table through a sleep, which was only read; two far-off answers of Qwen3-Next; a GPU's save behind a paused node |
| 2 | Fixed | [SIGHUP](bugs/hangup-frees-kept-memory.md); [lent slabs](bugs/buffers-taken-for-records.md); [one namespace's records on a disk](bugs/records-pushed-others-off-a-disk.md); [three blocks for 4,097 bytes](bugs/three-blocks-for-just-over-one.md) |
| 2 | Fixed in part | [A loss in a drain with light puts](bugs/copies-took-all-that-was-saved.md), whose run was not repeated; [a repair that waits on voided spares](bugs/no-copies-onto-empty-drives.md), with no test |
| 2 | Not reached, or no entry says so | Misses in a full-size `slice`; a drain that drops just after its copy is evicted; [a drain that counts on a cut-off node](bugs/drain-counted-a-node-just-cut-off.md); [young objects evicted after a drain](bugs/drain-evicted-the-newest.md); [keys lost in power cuts](a-dozen-machines.md); [old unexplained losses](unexplained-broken-promises.md); a large put that evicts beside free nodes |
| 3 | Fixed | [A long adoption](bugs/failed-read-taken-for-damage.md); [a passing `EIO` in SQLite](bugs/failed-stat-closes-the-ledger.md) |
| 3, 4 | Run, and not reproduced | [A tenant's loop of clears, or its share of them](bugs/tenant-overflows-the-log.md). A loop of removes does overflow the log, which was not reached: `ButItsRemovesStillDoOnceTheLogOverflows`. [Descriptors for a paused node](bugs/lookups-took-every-descriptor.md) |
| 4 | Fixed | [A client that forgets its servers](bugs/client-forgot-meta-servers.md); [a cancelled asyncio call](bugs/cancelled-call-held-up-the-exit.md); [a `done` that retries](bugs/retrying-callback-hung-a-close.md); [a thread that cannot start](bugs/failed-thread-start-in-a-lookup.md); [one bad block](bugs/bad-block-rests-a-drive.md); [HTTP 500 from a reset](bugs/reset-fails-beside-saves.md). [Slow forks](bugs/stuck-token-file.md) had been fixed already |
| 4 | Not reached | One revision for all tenants' quotas; [SQLite on a tenth of a core](bugs/waiting-for-sqlite.md) |
| 5 | Fixed | [`put_many` with one oversized object](bugs/put-many-raised-for-a-lone-object.md) |
| 5 | Fixed in part | [Restarts that stall after a wipe](bugs/restarts-stalled-long-after-a-wipe.md): `ButItStillWaitsToLearnWhetherOthersHearAnAbsentNodeWhoseKeysNobodyKnows` |
| 5 | Reproduced, with no fix tried | [`init --replace` returns early](bugs/replace-returns-early.md). It also resets the shards and accepts a mistyped path, and `status --json` says `serving` with no node, but those break no document |

## What testers found since

The first eight groups of testers, 23 models in all, reported 131 finds, and each tester had some. [fixing-the-known-bugs.md](fixing-the-known-bugs.md#what-new-testers-found) has the counts.
23 were found on `217af9ec` itself. Of the other 108, over half came with a fix or lay in one. The finds did not die down, so expect more.

| Kind | Among the worst |
| --- | --- |
| Old, and now fixed | Wrong tokens behind LMCache, with [a paused server](bugs/lmcache-paused-server.md) or [two servers](bugs/lmcache-ranks-shared-keys.md); [cancelled removes that undid later puts](bugs/cancelled-change-went-on.md); [expired objects that evicted live ones](bugs/expired-objects-evicted-live-ones.md); [losses in a rolling restart](bugs/views-outgrew-the-label.md); [a rollback that undid revocations](bugs/rollback-undid-revocations.md) |
| Made by a fix, and now fixed | Removed objects that returned after [a repair of the log](bugs/repair-did-not-wait-for-running-witnesses.md) or [beside a clone](bugs/clone-before-the-logs.md); [a quota that crashed nodes](bugs/lowered-quota-crashed-diskless-nodes.md); [a library that crashed older programs](bugs/library-upgrade-crashed-programs.md) |
| Fixes that were undone | [Tighter quotas](bugs/tighter-quotas-evicted.md); [replica sets that never grow](bugs/needless-repairs.md) |
| Fixed in part | [Two pools with one id](bugs/new-pool-takes-a-live-pools-id.md); [a drive that makes its node hold everything](bugs/returning-drive-holds-the-whole-node.md); [a mapped model that is written to](bugs/mapped-file-written-unseen.md); [a node paused in a commit](bugs/paused-in-a-commit.md); [a clear's count](bugs/clear-counts-too-few.md) |

## The last fixes and runs

Most verdicts above are of `c08c5657`. Since then 4.14 was tried and narrowed, 3.10 and 3.12 were narrowed, and 2.17 and part of 4.15 got tests. Seven more testers, all models, reported 26 finds, of which ten came with a fix or were widened by one.

| Run | Code | Outcome |
| --- | --- | --- |
| 150,000 new seeds of five kinds | `e8f6672b` | 7 failed. [All were traced later](seeds.md): one cause is fixed, two new ones are open, three were known, and one is the checker's false alarm |
| A new tester's record, 208,477 calls | `74050e71` | Three flags, all the checker's own errors. Many promises were not judged |
| [Planted bugs](planted-bugs.md) | `e4f38676` | 244 of 247 caught |
| Fuzzing, a million inputs for each of 14 targets | `c08c5657` | Passed |
| The scripts' variants, earlier losses and stored data | `c08c5657` | No harm. A copy of 3.6's with `forget witnesses` read all 60. `--hosts` was given no addresses, the long pause gave no verdict, and the wrong pool's script does not reach its case |
| CI | `74050e71` | Failed in four stages. A fix was then undone, and a test of access now waits for the pool to serve, which nobody else had checked. No full run followed |
| CI | `1e617b82` | Refused it for seed 312, [a real bug](bugs/epoch-used-again-after-a-wipe.md) |
| The audit, the long run of the model, and the list's 54 scripts | | Not run after the last fixes |

## The closing fixes

Seven more testers, all models, reported 20 finds. Three tested `1e617b82`, and four the fixes. Eight of the finds came with those fixes.

| Bug | Verdict | What is left |
| --- | --- | --- |
| [An epoch came back after a wipe](bugs/epoch-used-again-after-a-wipe.md) (CI's seed) | Fixed in part | A wrong date, nobody who knows the epochs, and `forget witnesses` |
| [A loss of power tore a summary](bugs/torn-summary-lost-labelled-objects.md) | Fixed | A garbled block. The fix made [slow flushes stop saves](bugs/slow-flush-stopped-saves.md), which is fixed in part |
| [SGLang kept old weights' state](bugs/sglang-update-keeps-old-state.md) | Fixed | Not run with several ranks |
| A whole read used an iterator twice; ctypes arrays crashed | Fixed | The first fix made huge reads late, and was replaced |
| [Puts beside a drain evicted](bugs/copies-took-all-that-was-saved.md) | Fixed in part | A first large put. The fix made a drain find no room. That is fixed, but for about 1 MiB in a tester's case |
| [A restart shed objects in use](bugs/restart-shed-objects-in-use.md) | Fixed | [A fresh copy is shed likewise](bugs/fresh-copy-is-shed.md). Not reached, no test |
| [Two bad sectors](bugs/bad-block-in-a-move.md); [two slow drives](bugs/no-copy-from-a-slow-drive.md) | Fixed | The first fix lost a long stretch, which is fixed |
| [A second wipe](bugs/recalled-tombstones-count-as-missed.md) | Fixed in part | Up to 31 changes still count as missed. No test |
| [A drain beside a missing drive](bugs/drain-forgot-a-left-out-drive.md) | Fixed in part | After a wipe, or with a blank file at a new address. The fix can fail a sound drain |
| SGLang's [saves](bugs/sglang-saves-queue.md) and [matches](bugs/sglang-matches-queue.md) queue | Fixed; tried | The second fix cost a healthy pool its hits, and was undone |
| [A damaged map stops the pool](bugs/damaged-map-stops-the-pool.md); [a status that is briefly wrong](bugs/not-serving-after-a-change-of-the-map.md) | Not reached | Each has an expected failure |

A model that wrote none of it [checked the changed tests](tests-changed-by-the-closing-fixes.md), and made two strict again.

### The runs

The machine was shared with testers and other runs, except for CI and the audit.

| Run | Code | Outcome |
| --- | --- | --- |
| A new tester's 42 records, 3.96 million lines | `1e617b82` | No wrong bytes, revived version or crash. Two of the finds above. Three calls were 52 to 65 ms late on saturated cores |
| The list's 54 scripts | `de5b5fa6` | 52 showed no harm. 3.6's did, as expected: its copy with `forget witnesses` reads all 60. `put_many` with attributes was 170 ms late. Load was blamed at first, but [it repeats on a quiet machine](bugs/put-many-with-attributes-ends-late.md#still-open) |
| Their variants, earlier losses, and stored data of `217af9ec`, also after a crash | `de5b5fa6` | 27 of 28 showed no harm. The wrong pool's script does not reach its case |
| Planted bugs | `de5b5fa6` | 263 of 264 caught. One no longer compiled, and was refitted |
| Fuzzing, a million inputs for each of 15 targets | `de5b5fa6` | Passed |
| 150,000 new seeds of five kinds, from 730,000 in each | `de5b5fa6` for 90,000, and `70cff45c` for the rest | **14 failed,** against 7 of the last 150,000. [Three were looked into](seeds.md#the-closing-run) |
| A new tester's six records, 649,023 calls, and 62 power cuts | `2d0d0eaf` | No lost object or wrong byte. One violation: a fresh copy was shed |
| [The audit](../tests/audit/results/2d0d0ea.md), on a new seed | `2d0d0eaf` | **Failed** in 8 of 167 scenarios, by late or failed calls. No wrong answer |
| CI, in a clean clone | `2d0d0eaf` | Passed, in 46 minutes. Only tests and documents changed after it |
| The model, 5,000 seeds of each kind | Unchanged | Passed |

### Leads

- One of 583 nodes' farewells was lost with no fault of the network, and a read failed. The node may close with unread input.
- A node that is stopped before it reaches a meta server makes its next run log, wrongly, that its index is damaged.
- Once in 16 drains, the drained node refused `/metrics` afterwards. No logs were kept.
- Objects of about a ninth of memory were evicted beside free drives, in a pool with three namespaces: 2 of 114, once.
- A drive that has recovered counts as slow for 10 minutes. Its drain took 15 s, against 7 s.
- Drains of diskless nodes under heavy puts may be slower: 6 to over 12 s, against 4 to 12 s at `1e617b82`, on busy cores.
- Seed 25001276 made a needless repair at `2d503990`, and was not traced.
- By reading: a crash just after a blank drive's first heartbeat leaves it awaited; drains ignore replicas that are held from before an empty ledger; and a server with no shard may call a node empty before the owner flags its missing drive.
