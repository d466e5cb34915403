# A second look at the tests that changed since 0.1.0

A model that had written none of these changes read each beside what it replaced. It did not run the simulator.

| Change | Verdict |
| --- | --- |
| Shedding: a last copy may be shed for 530 ms after a loss, not 3.17 s, and the benchmark's judge allows 1 s, not 3.5 | Stricter. It covers the deleted check for repairs |
| Shedding: "every replica is a spare" is no longer a violation during a run | Right, since a spare now needs its keeper's answer. The stories squeeze the node in its place, and recovery still forbids it |
| Drains, ages, attributes | Cases were added, and no assertion changed |
| The checker without records | As strict about what callers see. What it cannot see is in [its journal](checker-without-records.md), and the 55 ms of `CheckAcknowledgement` are still looser than 0.1.0 |
| `test_a_client_stays_with_its_pool_while_that_is_down` wants a refusal until the list is mended | The changelog has that change. It still allows no answer from the other pool |
| `test_a_client_may_be_another_user` has `--insecure`, and test pools `--overcommit` | Right. Both defaults have tests of their own |
| The audit's `wrong_certificate` | Only its setting up changed, so that it reaches its case |
| Engines: the tests of stuck saves moved to `test_vllm_saves.py`, and refusals became tests of the feature | None was lost |
| Engines: the tests of weights' files, the hub's cache and image processors went | Their mechanism is gone. But nothing tested a loader that goes round the new one, and [one did](bugs/named-by-its-draft.md) |
| `test_so_does_the_commit_of_a_configurations_class_that_another_process_imported` went | Put back, it fails. Its two classes have the same code, though, and the next test covers code that differs. It stays deleted |
| SGLang's refusal of unknown state is a direct call, where it was a real start | **Looser.** Its model is now supported. That the error ends a real server is no longer tested |
| Real processes: damaged logs, wrong ledgers, `outlast_confirmations` | As strict or stricter. Seven expected failures became assertions |
| The stories | [Their journal](tests-changed-by-the-new-metadata.md) is accurate. Its rows marked "not listed" are losses in the product, which no stricter test can mend |
| `ALossOfWritesThatOnlyADeadOwnerCouldNoticeCostsNoObject` | Unchanged, but its put now logs nothing that could be lost. `…UndoesNoRemove` has that case |

## An operator's mistakes under load

Six threads put, removed and read their own keys on four nodes and two meta servers, and each answer was held against that key's acknowledged changes. Meanwhile, in random order:
a paused node was forgotten and woke; the ledger was wiped, and restored from a backup, each while a node slept; a meta server was killed during a drain; both restarted in turn; and everything froze for 13 s.
Two runs had 16,654 answers, and none was wrong: no object was lost or came back. Another 437 calls timed out or were *unavailable*.
