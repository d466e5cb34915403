# Tests and promises that the third fixes changed

A test that is wrong may be replaced only by one as strict. This checks the changes from `8dd86035` to `a25cf0c4`, after [the last such check](tests-changed-by-the-later-fixes.md).
A model wrote it, which had made none of the changes. The verdicts come from reading: nothing was built or run, and no remedy was tried. It read only parts of the fixes' code.

## Weaker, worst first

| What | Was the old form wrong? | What is weaker | Remedy |
| --- | --- | --- | --- |
| Seeds from 50,000,000 on | They are new | [About 1% fail](seeds.md#lost-ledgers), and one leaves [the pool down for good](bugs/rival-pools-kept-the-servers-down.md). `make test` has none, and no known issue says so | Add both facts to "The ledger" in `docs/known-issues.md` and the README. List the failing seeds and their complaints in `seeds.md` |
| The audit's `memory_kept`, with drives | Yes: a replica could count twice | What the node had at its stop cancels out of the sum. A node that loses replicas at its start passes if it logs that. The other checks excuse an eviction in a full pool while a put is under way | In `restarted` in `tests/audit/cluster.py`, restore `found_on_drives`, and also demand `in_memory <= left[node] <= in_memory + found` |
| Kept memory, when the ledger is lost and all meta servers get new addresses | It let two pools mix | The pool came back by itself. Now the nodes stay out until an operator edits `--pool`. The manual gives that as a rule, though promise 10 needs no operator | Make it a known issue, with `test_kept_memory_does_not_give_a_silent_pools_id_to_unrelated_servers`. Name it after "None of this needs an operator" in `docs/guarantees.md` |
| Five known issues are gone | No | [They are fixed in part, or not shown to be](#removed-too-soon) | Restore each in `docs/known-issues.md`, narrowed |
| The README's known issues | Some gaps are older | It [omits twelve entries](#not-in-the-readme), though it is said to list all | Add a clause for each |
| Quotas, in `docs/tenants.md` | No | The promise now exempts held objects, and says that what a disk has "goes first". The first is what is left of a known issue. The second still is one | Move both to "Quotas" in `docs/known-issues.md`, and link them |
| "Reads come first", in `docs/architecture.md` | It refused puts that were promised | It no longer holds at admission for a client whose reads all have under 0.1 s | Add that case to the known issue about a client that only writes |
| `Pool::Observe` | Yes, for a replica that a held drive had too | On any node with drives, the checks get no loss of a replica that is not `announced`, such as a second loss of one | In `tests/sim/pool.cc`, note each version that was ever `kHeld` or `unjudged`, and replace `node.drives.empty()` with "is not one of those" |
| `ManyAtOnceAreFreedAndAreReportedAtTheOwnersPace` | Yes: it demanded slow freeing | Its own `SweepExpired(200)` takes 200 reports off the backlog before the 3 s in which that must clear | In `expiry.cc`, read the backlog's size through a const accessor |
| `AnOwnerWhoseRenewalsStillLand...` | Yes: this is the last check's remedy | It passes if all four puts are excused | In `flapping_owner.cc`, also demand that one put succeeds |
| `MemoryThatHasOutlivedAnotherRunBringsNothingBack` | Yes: such a hold was documented | It gained the excuse `ousted`, with no record. And as before, any violation ends its wait early and is then discarded | In `restarts.cc`, put `EXPECT_EQ(sim->violations().first(), "")` before `sim.reset()` |

### Removed too soon

| Known issue | What is left |
| --- | --- |
| Going back to `217af9ec` serves what was held | [It still does](bugs/rollback-ends-a-hold.md) from a label older than the hold, if the servers go back too. `CHANGELOG.md` has lost "Empty its disks too" |
| A read of an only replica fails in a rolling restart | [The cause is not proven](bugs/late-news-of-a-restart.md). That run's ledger was locked, and the new wait does not apply without a ledger |
| Reads fail after all meta servers of a full pool restart | The cause is inferred. No run of `chaos_full` is recorded since the fix |
| Most reads of a slow drive are *busy* | The mechanism has unit tests, but [the trials were not repeated](bugs/disk-reads-all-busy.md#abandoned-reads) |
| Records in both tiers count twice | They count once only up to an eighth of the allowance. The new test has other sizes than the old |

### Not in the README

- A drive is emptied if it never ran beside its clone, or is taken out of `--disk` at an upgrade. The README's line on clones and upgrades was deleted.
- A put is *true* though its replicas were never readable together.
- A repair takes the spare of a keeper that is cut off, which gives a miss.
- A hold that has ended begins again.
- A clear's count is too high.
- A new object is evicted first.
- Reads stop if the owner and the ledger fail together.
- Lookups are limited with the owner and the standby gone.
- There is no *miss* with no node up.
- Nodes that start together send their heartbeats together.
- A remark revokes a token.
- Views keep another namespace's puts out.

## Weaker but right

| What | Why |
| --- | --- |
| Promise 8: a cancellation waits only for a put or a read | Any other change is ended, as by its timeout. Before, it went on |
| `InDoubt` and `Doubts`, for a node that has yet to run after a restart | They excuse only what it held at its stop |
| A drive that alone is in doubt takes no writes | Before, its whole node held |

## As strict, or stricter

| What | Was the old form wrong? | Note |
| --- | --- | --- |
| The simulator's excuses for holds, clones, drains and failed writes | Too wide | All are narrower |
| The audit's for *busy*, damaged and moved drives, and lost changes | Too wide | All are narrower. The renamed faults gain no excuse |
| The benchmarks' for sickness, relays and other puts' versions | Too wide | Each is narrower, and has a test |
| `NodesThatWereCutOffThroughAWipe...` | No | The form of `8dd86035` runs under a new name. That without an operator has one server, and the failure with two is a known issue with a story |
| `TheNamespaceThatFillsThatAllowanceLosesOnlyItsOwn` | Its premise lapsed: the allowance grew | It puts 1,300 objects for 1,150, and asserts the same |
| `EveryReadSucceeds`, `AwaitFirstRelay`, `AShardOpensBeforeItsTombstonesAreLoaded`, `assert_readable_again` | No | They wait less, or assert more |
| Tests that asserted a known harm, in `disks.cc`, `needless_repairs.cc`, `through_failovers.cc`, `store_disk_test.cc` and `test_weights.py` | They recorded bugs | Their successors assert the right behaviour, or the harm that is left |
| `test_abandoned_clears.py` | No | Both tests moved unchanged to `test_abandoned_changes.py` |
| `kept_memory_test.cc`, `test_memory_at_a_stop.py`, `test_lmcache_pages.py` | No | A message and two fixtures changed |
| Planted bugs | They no longer fitted | None is gone. Six follow their code |
| The promises on expiry, a clear's count, views and lookups | No | They promise more |
| The other removed known issues: quotas on a holding node or after the last disk, a successor's memory, a wipe and then a restore, a forgotten node, a clone, and a drive missing at an upgrade | | Each has a fix and a test. What is left of the last two is in `docs/known-issues.md` |

`SECURITY.md` did not change.

## What became of the remedies

The lead developer, a model, tried them. Nobody else has checked these.

| Remedy | Outcome |
| --- | --- |
| The documents, and the five known issues | Done |
| `memory_kept`, and `MemoryThatHasOutlivedAnotherRun...` | Done as proposed |
| `ManyAtOnceAreFreed...` | It puts 200 more objects, in place of an accessor that only a test would use |
| `AnOwnerWhoseRenewalsStillLand...` | **Not adopted.** On seed 7 all four puts end over 4 s after the last renewal, so that seed shows nothing. The other seven have a put that succeeds. More rounds only made puts time out, since this story also loses every read of the ledger. That fixer later added a fifth cut, just after a renewal, whose put must succeed on every seed |
| `Pool::Observe` | Done later by a fixer, a model, and stricter than proposed: the only loss that is kept from the checks is that of a copy which is `unjudged` at that moment |

One checker changed after this review. Seed 10000075 took a drain's copy for needless, since the drain began and its node restarted between two polls. A fixer added a poll just before a restart. The lead had found the same cause by itself, and checked that change: it excuses nothing new.
