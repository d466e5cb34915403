# The planted bugs, after the round of fixes

A fixer, which was a model, ran `make test-planted` and wrote the tests named here. Another model [checked the changes to older tests](tests-changed-by-the-closing-fixes.md), and nobody the new ones. The runs had 8 cores, at first shared with compilers.

## The runs

| Run | Commit | What ran | Outcome |
| --- | --- | --- | --- |
| 1 | `c08c5657` | All but three bugs in headers. It was stopped after 5 minutes, since slow cases held its jobs | 37 caught. The tree with no bug had no verdict |
| 2 | `c08c5657` | The rest but the answer about an old entry, with only each story's first seed, 40 seeds and five suites of unit tests | 154 caught, and 30 not |
| 3 | `9d9e76cd`, with the first new tests | The three in headers, and no bug | 3 caught. [Seed 312](#seed-312) failed with no bug |
| 4 | `d9c1c851`, with more | Those with no known catcher | It did not start, since two bugs had ceased to fit. A second try was stopped for the next run, with 9 of 29 caught and none missed |
| 5 | `e4f38676` | All 247, to the end, in 23 minutes | **244 caught, and 3 missed.** The tree with no bug passed |

Run 5 missed the answer about an old entry, and recalled tombstones that are dated anew. The third was the needless repair, which a story caught and the benchmarks' checker did not.
Those three tests were then mended, and seven more bugs were planted. Each of the ten was linked into a program by itself and failed its test, but not through `plant.py`.
**The whole run has therefore never passed,** and it has not seen the later changes to puts, drives and repairs. Two bugs of drives were refitted to those, and have not been run since.

Of run 2's 30, 9 were caught by a later seed of a story, and 11 by a unit test that the runner had left out. The other 10 passed on every seed of the stories that were meant for them.
They were not put to all the other tests, so some may have been caught there by chance.

## What had become weaker

| Planted bug | Why it passed | What catches it now |
| --- | --- | --- |
| A standby that is behind makes a miss | The standby knew the new version, probably from its holders | `AStandbyThatHearsNobodyMakesNoMissOfANewerVersion` |
| An earlier run stays in an older view | By reading, the list of ousted runs now covers it. That is short, and older servers ignore it | `NorIsMemoryOfTheRunBeforeTakenForTheLatest` also counts the log's absent runs |
| A stale quota is enforced after a wipe | Nodes now give their quotas back | `NodesThatMissedAQuotaDoNotOutvoteOneThatHeardOfIt`, on 7 seeds of 8 |
| A paused server puts a lifted quota back | The same | `NorDoesItIfNoNodeHasHeardAndOnlyAPausedServerKnows` |
| A quota evicts for a surplus copy | Not traced | `ASurplusReplicaThatRejoinsItsSetYieldsAsACopyDoes` |
| A lease counts from its arrival | Probably because the holder gets the order to drop the object, so that its lease did not matter | `ALeaseCountsFromItsHeartbeatAndARemoveWaitsItOut` also times the lease |
| An owner that was cut off repairs at once | Not traced | `AnOwnerThatWasCutOffRepairsNothingWhileTheLastNodeMayStillBeDialling` |
| A spare is made without asking the keeper | Not traced. Two more stories with a returning holder passed too | `NorIfItLosesPowerJustAsARepairFromItEnds` |
| A listing does not wait for unknown inventories | No story of listing had one | `WaitsForANodeThatANewOwnerHasYetToHear` |
| A clear has no tombstone after its pass | By reading, witnesses now keep the first. No story brought an object back | `ANodeThatBecameAbsentDuringItBringsNothingBackMuchLater` checks the log's floor |

The second and the last check the log, and not an answer to a client.

**The answer about an old entry** had long been missed. A lost version that returns while a put is being prepared replaces that put's entry, and with the bug the owner then crashes: `ALostObjectThatComesBackWhileAPutIsPreparedStaysAsItWas`.
Its first form paused a holder for 1.9 s. Within the hour a fix had puts give such a holder up sooner, and the bug was missed again. It now waits only for the lost version.

**A new fix hid another at once.** Since nodes keep a batch that a new mark lacks, the story of a batch that is loaded at a takeover passed without that load. `SoItDoesIfEveryWitnessHasStartedSinceThatOwner` does not.
By reading, the kept batch also hid the recalled tombstones' new date. Their story now checks that date in the log.

**The benchmarks' checker** had nothing to find in 2 of 37 runs with the needless repair. The owner wanted 104 repairs, and made none in up to 15 s. Those pools had ended with 112 objects, against 111 in the three others that were looked at.
We guess that no spare could be taken, but did not trace it. A longer wait did not help, so the servers now restart twice. The checker then found the bug in 10 runs of 10, and nothing in 10 without it.

## Seed 312

After a wipe, the log was repaired from one empty node, and used epoch 1 again. A remove's stamp was then below that of the put, which had the old epoch 1. The holder came back and was rightly held, but once the operator forgot the witnesses, the object returned.
Real servers put the date in their epochs, and ordinary seeds do not. `ARemoveAfterAWipeHoldsThoughNobodyKnewTheLostEpochs` fails on all four seeds without dates, and passes with them. A real server whose clock is behind the lost epoch would do the same.
No check was changed, and later fixes reshuffled the seeds. That was a mistake: the seed came back, and CI refused the work. [The bug](bugs/epoch-used-again-after-a-wipe.md) is now fixed.

## Making it short

Most of a bug's time went on stories that pass: 71 s for the first seed of all 735. Compiling one file takes about 9 s, and `-O0` saved only a fifth of that.
So `catchers.json` names each bug's last catcher, which runs first. If that passes, everything runs as before, now spread over the jobs.
Three bugs in common headers still took 13 minutes together.

## On `5df2003c`

The whole list had not run since `af5ea743`, and `make test-planted` no longer built: its trees lacked the examples, and two headers of the fuzzers that unit tests include. It then ran for 50 minutes beside other work, and was stopped.
Without a bug every test passed. Of 244 bugs, 227 were caught, and 3 had no verdict when it was stopped. These are the others:

| Bug | Verdict | Now |
| --- | --- | --- |
| Held replicas count against a quota | Missed | Dropped. With holds gone, its text means the same as the product's |
| Epochs that have left the history go by their numbers | Missed | `AnEpochThatHasLeftTheHistoryIsKnownByItsTermAndNotByItsNumber` catches it |
| A member that starts from its disk counts as known before its inventory | Missed | `SoIsOneThatStartsJustBeforeItsEarlierRunLapses` catches it, with 9 of its 12 seeds |
| A slab passes to another namespace with its old memory | Did not compile | Refitted, and caught by its old test |
| A residue taken from the sent bytes | Did not compile | **Open** |
| Polls go on past the outage limit | Did not compile | **Open** |
| A disk that fails to open gives misses at once | Missed | **Open** |
| A node that only another server heard counts as long silent | Missed | **Open** |
| What yields is taken for unread | Missed | **Open** |
| A successor counts before its predecessor has ceased to | Missed | **Open** |
| A drain at a new address succeeds while its node misses a drive | Missed | **Open** |
| Nodes get the mark of an entry that a server lacks | Missed | **Open** |
| The end of an earlier attachment's inventory stands for the next | Missed | **Open** |
| A clear has no tombstone after its pass | Missed | **Open** |

For the open ones, we did not find out whether the rule has become needless, or has lost its test. So `make test-planted` fails.

The new story's node starts 7.5 s after its crash, behind a link with 0.9 s of delay. That time was found by trying: at 7 s the bug passes too, and from 8 s the product gives misses, which we take for the node's reporting only after its earlier run has lapsed.
The older story had stopped catching the bug, probably since an earlier run is now awaited for its whole lease.
