# What the seeds found once the nodes were the truth

The simulator's checks were written when the ledger had a record for each object. A reviewer who wrote none of the new design ran fresh seeds against it, and asked of each failure
whether the product broke a promise, or the check demanded something that the documents of `8291244` exclude.

## Where the checks were wrong

**A node dropped a shard after the ledger had lost a change that it missed** (seed 646 of `83f8473`). The node was cut off for 14 s, a key of the same shard was removed with a tombstone, and the ledger was wiped before the node had a lease again.
Promise 10 excludes exactly this, but only stories could say so, and never of a last copy. `check/missed_changes` now excuses a drop only if all of these hold:

- The ledger took a tombstone in that shard while that run of the node was alive.
- The node has got no lease for that shard that it asked for since then, and has none now.
- The ledger was then wiped or rolled back, and that left it without that very tombstone.

It reads the ledger and the node's leases, and not the log's base or floor. An overflow or a lost `forget` excuses nothing, since no seed has either.

**A node failed before it could report an eviction** (seed 10000228 of `83f8473`). The ledger was losing writes, so the new owner had logged no view and asked for no inventory when it died, 4 s after the eviction. The node died next, and its replica was rebuilt.
The documents count an eviction as a loss if "the node failed before it could report it". The check took a report for made once the owner had read any later message. That was true of the old design.
Now a node can report only to an owner that has its inventory, so the news counts from when one has. This replaces the rule for an owner that had given the shard up, which is one case of it.
The first guess, that the node had been offered no lease, was wrong.

The window is real, and it is longer than it was: a takeover's inventories now wait for two entries in the ledger.

**The ledger lost `init --replace`** (seed 10000148 of `1cd2ffd`). It was wiped before the new pool had settled, so the servers adopted the nodes' old pool, with its objects. The check of promise 12 called those strays.
It now accepts a version that nothing but the replacement had ended, and only if the ledger again names the very pool that it belonged to.

**A node knew no live meta server** (seed 10100114 of `1cd2ffd`). Every server in its `--pool` was down, and the owner was a newcomer that it had never heard of. The assumptions say that such a node is cut off, so its replicas count as lost.
The check now agrees, but only while all those servers are down, and the owner has never heard from that node.

## Where the product was wrong

[A lost replica was taken for an evicted one](bugs/failure-taken-for-eviction.md), in two ways.

**A put was acknowledged although its replicas were never readable at one time** (seeds 105739 and 10101530 of `1cd2ffd`). One holder committed and evicted while the other was paused or cut off.
After slow commits the owner asks the holders again, and since `d5cdec2` it took any answer for a yes. It again needs a real yes, and otherwise the writer makes good the replica.
Story: `APutWritesAgainAReplicaThatWasEvictedBeforeTheOtherWasPublished`, which fails on all 8 seeds without the fix.

## Still open

These fail the checks, which were left as they are. The seeds are those of `1cd2ffd`.

- **10102037: a removed version came back.** Only one node had the tombstone's mark. It lost power, the ledger was wiped, and an old holder returned. By the run's narration this is
  [a case that cannot be won](nodes-are-the-truth.md#what-cannot-be-won), but the checks cannot yet tell it from a bug.
- **110218: a needless repair.** The keeper's drain was cancelled while its copy was on the way, so the replica set grew from one to two, as a print confirmed.
  A second drain then moved that replica again. The check counts only a replica's first drain. This seed and the one above pass at `01a94718`, but only because they mean other runs there.

- **40000197 at `d751cb55`: a put failed after every fault was over.** Its commit took over 50 ms, so the owner asked both holders again, and other puts had evicted both replicas meanwhile.
  The version had been readable, so the writer may not start again. We first blamed a handover that waits only 250 ms for changes, but 96 runs of real processes never cut one off.
  It has [since been fixed](bugs/evicted-during-its-commit.md).

## An eviction that no live process knew of

Seed 40000283 at `d751cb55` was called a needless repair. Two nodes shed their spares 30 ms after the owner had been cut off. The next owner could not write its log, and so took no inventory,
until one of the two had been killed. Nobody could tell that replica from a lost one. The check had ended its wait for an inventory on the word of the owner that was cut off.
It now takes no word from an owner while that is cut off from the node. The limit of 6 s stays.

## The runs

| Commit | Seeds | Failed | Which |
| --- | --- | --- | --- |
| `1cd2ffd`, with the first two checks mended | 1 to 750, and 10000000 to 10000269 | 1 | 10000148 |
| The same | 100000 to 110999. The first 3,000 had only the first check mended | 3 | 105739, 106793, 110218 |
| The same | 10100000 to 10102999. The first 1,500 likewise | 5 | 10100114, 10100487, 10100488, 10101530, 10102037 |
| `6f3cc56`, and again with the put's fix | 1 to 750, 10000000 to 10000269, and 20000000 to 20000149 | 0 | |

## That the checks can still fail

Both are in `tests/planted/bugs.py`, and were run on seeds 1 to 750 with the mended checks.

| Planted bug | Seeds that fail |
| --- | --- |
| A repair of the log empties nodes that have missed no change | 2 |
| The other holders are not told of an eviction | 7 |

Nothing was planted against the other two exceptions. Their seeds had been reshuffled by the time that they were built, so they were not seen to turn those very runs either.

## Four excuses, narrowed

[A reviewer](changed-tests-again.md#the-last-changes) found the first three wider than their reasons. No bug was planted against any of the four.

| Excuse | Holds now only if |
| --- | --- |
| A restart with kept memory loses what a failed drive held | The copy's own drive is stalled, failed a write while it was being closed, or failed to write the summary that lists this copy |
| A copy from a disk counts as damaged | Its version was damaged, and the bytes on that medium really differ from the put's |
| An owner that is cut off has not learned of an eviction | The obstacle lies from the node to the owner, and the owner has read nothing that the node wrote since |
| A drain drops a replica on another holder's word | That holder is another node |

## The long run

It found two bugs that are fixed: [a drain dropped a last replica](bugs/drain-vouched-for-itself.md), and [a repair was refused for ever](bugs/repair-that-nearly-fits.md).
The aim was 150,000 ordinary seeds and 37,500 hard ones on the last commit. **Only 60% of them fitted** into 25 minutes on 20 shared cores. Each cell has a first seed, and a count in brackets.

| Commit | Ordinary | Hard | Drives | Bad disks | Managed | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| `cf6c2b8` | 1000000 (2,400) | 11000000 (400) | 21000000 (48) | 26000000 (48) | 41000000 (160) | 0 |
| The same, with three excuses narrowed | 1100000 (1,600) | 11100000 (400) | 21100000 (120), 20200000 (1,500) | 26100000 (120), 25200000 (1,500) | 41100000 (120) | 1101030, 1101408, 11100203 |
| `fa680c47` | 1200000 (8,000) | 11200000 (1,800) | 21200000 (720) | 26200000 (720) | 41200000 (1,080) | 26200205 |
| `5327e835` | 2000000 (3,200) | 12000000 (600) | 22000000 (180) | 27000000 (180) | 42000000 (240) | 0 |
| `01a94718` | 3000000 (80,000), 4000000 (10,400) | 13000000 (19,500), 14000000 (2,600) | 23000000 (5,850), 24000000 (780) | 28000000 (5,850), 29000000 (780) | 43000000 (7,800), 44000000 (1,040) | 17 of 134,600 |
| Processor time for one seed there | 0.09 s | 0.12 s | 0.16 s | 0.16 s | 0.13 s | |

### What failed at 01a94718

All are open, and no check was changed for them. Seeds 1966, 10000367 and 11100203 were run besides those above. None gave wrong bytes.

| Seeds | The check says | Cause |
| --- | --- | --- |
| 23002093 | A removed version is still held | By the narration, [a case that cannot be won](nodes-are-the-truth.md#what-cannot-be-won): one of two nodes was dead and the other away, and the ledger was wiped |
| 43005421 | An object expired 81 ms early | **Not found.** A meta server had just returned from a cut of 13 s |
| 43000759, 43004684 | A listing lacks an object | Confirmed by prints. `Drive::Post` keeps no order, so two labels of one instant were written in reverse. `AwaitLast` then waited its whole 10 s for the later one, and the silent node's objects became misses |
| 28003419 | A false miss | Probably the check's fault. The only holder had been told to stop 5 ms earlier, and was closing its disks |
| 11100203 | The pool does not serve | Confirmed by prints at `cf6c2b8`. An early view had one member, which died for good with a meta server, so only the outage limit or a `forget` can close it |
| 43003516, 10000367 | The same | Not confirmed. They look like the same wait, the second on a view without names after a wipe |
| 23002238 | The same | The known issue in which empty nodes begin a new pool in a wiped ledger |
| 3078655 | The same | **Not found.** The ledger was wiped several times in 8 s |
| 13001185 | A needless repair | A copy was marked as failed during its put, and kept that mark once it was held. Its shedding 14 s later was taken for a loss |
| 13005098 | The same | A put replaced a holder that died. The newcomer shed its replica before the dead one's grace was over, and so before it had joined the set |
| 1966, 13008955 | The same | A holder returned, a takeover followed within 3 s, and the new owner copied before it had that node's inventory |
| 13005733 | The same | A flapping holder rejoined the set and fell silent again. The check probably counts that as one loss |
| 23002814 | The same | After a restart with kept memory and a takeover, the set again named a holder that had shed. It probably came from the disk's summary |
| 3077322, 4006655, 13012732, 14001462 | The same | **Not looked into.** The narrower excuse for an owner that is cut off may have a part |

### The planted bugs

`plant.py` ran every story in one process for each bug, which would now take half a day. It now plants bugs side by side, and stops each at its first failure: 30 minutes on a share of 8 to 20 cores.
So it no longer says how many seeds catch a bug. Three bugs had ceased to compile, and were mended.

At `5327e835` the tests passed with no bug, and **caught 118 of 123**: 90 by a story, 23 by a seed and 5 by a unit test. So `make test-planted` fails. These were missed:

- A read that goes on receiving after its call has ended.
- A repair for an earlier owner that goes on after the node's inventory.
- An answer about an old entry is given to a new one of the same version.
- Other servers name a node by its address alone.
- A replica set names a holder's next run.

At `01a94718` the first four also passed 270 hard seeds, 300 managed ones, and ordinary ones from 751 until 1966, which fails without them. Each needs a story, unless another rule now covers the line that it breaks.

Four have a test now, each seen to fail with its bug planted. A model wrote them.

| Bug | Test |
| --- | --- |
| The read | `TakesNoBytesOnceItsCallHasEndedInMidStep`. The simulator has one thread, so no call ends between the halves of a step |
| The repair | `ACopyThatADeadOwnerOrderedDoesNotOutliveARemove` |
| The name | `ATwinThatAnotherServerHearsDoesNotPassForTheNodeWhoseAddressItHas`. Two stories passed with the bug, one with a cut and one with a dead holder, so this is a unit test |
| The replica set | `NoHolderPreparesACommitThatNamesANodeWhichHasRestarted`. The older story passes with the bug, since the restarted node refuses to prepare |

The answer about an old entry was still missed, [until later](planted-bugs.md). The answer to a drop, which once killed a server, is now also checked against `drop_sent`, and I found no other sequence that reaches the line.
`test_every_bug_can_be_planted` has CI check that each bug still fits its file.

### Fuzzing

Kept memory, the ledger's cells and the parsers of settings got targets. `scripts/fuzz.sh` ran all fifteen on the libraries of `cf6c2b8`, and not again on later ones.
Thirteen had a million inputs each, `kept_memory_fuzz` 530,000 and `tenant_fuzz` 9,000. There was [one failure](bugs/name-ends-in-half-a-character.md), and its target had its million after the fix.
No target gives a running meta server a log that has sound checksums and makes no sense.

## Lost ledgers

Seeds from 50,000,000 on wipe the ledger often, restore it with no `init --replace`, and have faults of up to 45 s. They rebuild [a private variant](bugs/repaired-log-bars-sound-replicas.md) from its description. About one in 200 fails.

A model ran these. Each cell has the first seed of a batch. A batch has 1,000 seeds, or 400 with drives or bad disks. None gave wrong bytes or a stale read.

| Code | Ordinary | Hard | Drives | Bad disks | Managed | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| `3799917c` | 300000 to 304000 | 10300000 to 10304000 | 20300000 to 20304000 | 25300000 to 25303000 | 40300000 to 40303000 | 10300755, 10301461, 20304368 |
| With narrower checks | 305000 | 10305000 | 20305000 | 25304000, 25305000 | 40304000, 40305000 | 0 |
| Drafts of `85491927` | 306000 to 308000 | 10306000 to 10308000 | 20306000, 20307000 | 25306000, 25307000 | 40306000, 40307000 | 308475 |
| `85491927` | 309000, 310000 | 10309000, 10310000 | 20308000, 20309000 | 25308000, 25309000 | 40308000, 40309000 | 0 |
| About `72f8d23b` | 311000, 312000 | 10311000, 10312000 | 20311000 | 25310000, 25311000 | 40310000, 40311000 | 10312965, 10312994 |

That is 6 of 46,600. One more batch hung on its first seed, 20310000, which passes in the next build. A header had changed in the middle of its build. [Trials of the excuses](tests-changed-by-the-later-fixes.md#what-became-of-the-simulators-remedies) ran 4,800 other seeds, and found 20401343.

| Code | Seeds with lost ledgers | Failed |
| --- | --- | --- |
| `3799917c`, with narrower checks | 1,500 from 50000000 | 15 |
| A draft of `85491927` | About 1,200 from 50002000, when its time ran out | 9 |
| About `72f8d23b` | 3,200 from 50000000 | 15 |
| Before `5aa2ef89` | The same | 16: 12 drops, 3 pools down, a needless repair (50000644, not traced) |
| With the four fixes up to `d9c1c851` | The same | 8: 4 drops, 2 pools down, that repair, and a stray after the check's own `forget witnesses` (50002199) |

| Seeds | The check says | Cause |
| --- | --- | --- |
| 201469 at `38f5234e`, 10301461 | A false miss | The check's fault. A holding node had stopped with its memory, and its successor had yet to run and take the holds in. `AreMissesWhileTheirNodeRestartsAndAreHeldAfterwards` failed with the old check, and shows that the hold lasts |
| 20401343 | A missing repair | [Fixed](bugs/failure-forgotten-with-its-entry.md) |
| 308475, 50002785, 50002952 | A hold that never ends | [Fixed](bugs/hold-outlasted-its-witnesses.md) |
| 10300755, 20304368, 50000271, 50000986 | A needless repair | [Fixed](bugs/needless-repairs.md#a-narrower-fix-and-two-more-causes) |
| 10312965 | A survivor's read is *busy* | [Open](bugs/waiting-reads-make-others-busy.md) |
| 10312994 | A put fails after the faults | [Open](bugs/put-gives-up-before-the-recheck.md) |
| Seven of the first two runs, and 50000459, 50002949 and 50003135 in the last | The pool stays down | Nearly all follow a restore to a backup of another pool that had never served. `663bae49` fixed some. `5aa2ef89` fixed 50002949. The other two had other runs by then. [Two causes are open](bugs/rival-pools-kept-the-servers-down.md#what-is-left) |
| Four in each of the first two runs, and ten in the last, such as 50001049. Also 25201513 at `38f5234e` | A last replica is dropped | [Confirmed later, and fixed in part](bugs/held-shard-dropped-for-a-later-label.md). In the eight that were read, a node held what its disk had after a wipe or restore, and dropped it at a further repair of the log. That fits [a known issue](bugs/repaired-log-bars-sound-replicas.md#still-open), but no check knows which changes a disk has missed |
| 50001804 | A stray replica | The check's own `forget witnesses` brought a removed object back, which is that command's risk |
| 50000864, 50001192 | The same | The excuse for a lost `init --replace` had been deleted |
| 50000204, 50000834, 50001419 | An exception | The checks missed events of replicas that a held drive also had. Mended |
| 50000068 | A put fails after the faults | A fault outlasted the run's patience, and was not over. Mended |

## Seven of 150,000 at e8f6672b

A fixer, a model, replayed them at that commit, all but 616523 with prints. None lost an object or gave wrong bytes. No check was changed.

| Seed | The check says | Cause |
| --- | --- | --- |
| 25610255 | A replica was dropped for no reason | The check's fault, as below |
| 10632877 | A node holds replicas, though the ledger is sound | The check's excuse ran out before any server could see the wipe. The hold is the known one, but [why the leases ended is new, and open](bugs/leases-end-while-a-pool-is-founded-again.md) |
| 616523 | A put fails after the faults | [Known](bugs/evicted-during-its-commit.md). Both replicas were evicted during its commit, and the shard went back to a restarted server 0.4 s later |
| 10618996 | A needless repair | [Known](bugs/needless-repairs.md#still-open). A replaced holder returned to a new owner after two sheds, and went away again |
| 25610854 | The same | [Known](bugs/needless-repairs.md#still-open). A crash brought back the set that a disk had. That now has a story |
| 10636204 | The same | [New, and open](bugs/stale-holder-tells-of-a-mended-loss.md) |
| 40620833 | The same | [New, and fixed](bugs/needless-repairs.md#a-drain-that-is-cancelled-and-begins-again) |

In 25610255 the owner ordered the drop at 15.750 s, and the other holder found its damage at 15.770. The owner heard of that at 15.782, and ordered a repair. The drop came at 15.785, and left the drain's sound copy.
The check excuses damage that crosses the order. But it takes the last message that the draining node has read for that order, and here that was one of 15.783.
`DamageThatIsFoundAfterItsNodeHasAnsweredADrainsRollCallIsMadeGood` shows such a drop, and the repair. The first guess, that the node had dropped in spite of a no, was wrong: a roll call needs every yes.

## The closing run

Of 150,000 new seeds, 14 failed. The first two kinds ran on `de5b5fa6`, and the others on `70cff45c`. The same seeds were not run before the closing fixes, so whether those raised the rate is not known.

| Seeds | Failure | What the lead, a model, saw in a replay |
| --- | --- | --- |
| 25739210 | A node dropped the last sound replica | After two wipes within a second, it dropped a shard that it held, as `forget witnesses` was given. That looks like [a known loss](bugs/held-shard-dropped-for-a-later-label.md#still-open), but the cause was not confirmed |
| 40730431 | The pool did not serve a minute after its faults | A meta server and both nodes lost power, and the ledger was wiped. Changes waited for that server, as the manual says, and the run neither starts nor forgets it. Whether the wait was needed was not traced |
| 763497 | A drop for no reason | A drained node dropped its replica 21 ms after another holder found damage. Two sound replicas stayed. It looks like the checker's false alarm in 25610255 |
| 756831, 757028, 767659, 10758998, 40740816, 40743727 | A put gave up after the faults | Not traced. Their messages are those of [known issues](bugs/aborted-put-gives-up.md) |
| 10747654, 10771474, 20742546, 25740109, 40744721 | A needless repair | Not traced |

### What they were

A model replayed all 14 on their own commits. Each has the same trace at `af5ea743`. The repairs and the drop were then run with prints of the replica set.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 756831, 757028, 767659, 10758998, 40740816, 40743727 | By the narration, every replica was evicted before the put was complete, and the shard was handed over. The guess of an aborted put was wrong | [Fixed](bugs/evicted-during-its-commit.md#when-the-shard-changes-hands) |
| 20742546, 25740109, 40744721 | Three different needless repairs | [Fixed](bugs/needless-repairs.md#three-causes-in-the-closing-run) |
| 763497 | The check's fault, as in 25610255. The order went out before the damage was found | The check was replaced |
| 10771474 | The check's fault. A node shed while its owner was paused, and was killed before the next owner could write its log and take an inventory | The check was replaced |
| 10747654 | After two wipes two nodes held the object, and one evicted it. A node that holds has no eviction believed, so `forget witnesses` led to a copy too many | It needs a lost ledger |
| 25739210, 40730431 | Both follow wipes, and were not traced further | They need a lost ledger |

All nine of the product's pass with the fixes, but that shows little. Five of the six puts' runs differ within their first 2 s. The stories are the evidence.

The two checks leave the runs as they were, and both seeds pass with them.

- **Damage that crosses a drain's drop.** The check took the draining node's latest message for its order. It now asks whether that node's roll call was under way when the damage was found, and whether the drop came within that roll call's time. A drop without a roll call is no longer excused.
- **An eviction that no live process knew of.** The check took no word from an owner that had been cut off ever since the eviction. It now takes none from one that has been paused ever since, either. The limit of 6 s stays.

With these fixes, 1,000 new seeds of each of the five kinds ran, from 900000, 10900000, 20900000, 25900000 and 40900000. That is too few to show a rate.
Only 10900776 failed. By its narration, [a holder that was away](bugs/stale-holder-tells-of-a-mended-loss.md) was the only one left to tell a new owner of the set, and named a node that had evicted its replica and then died.

## With one view for the pool

25,100 new seeds ran on the product of `ebe89953`. None lost an object or gave a wrong answer, and three failed a check.

| From | Seeds | Failed |
| --- | --- | --- |
| 7000000 | 9,900 | |
| 17000000 | 6,000 | 17005163 |
| 23000000 | 600 | |
| 27000000 | 600 | |
| 47000000 | 5,000 | |
| 57000000 | 3,000 | 57001677, 57002253 |

Each was only read in its narration. None was run on the earlier design, where the same seed is another run.

| Seed | The check said | The narration |
| --- | --- | --- |
| 17005163 | A needless repair | One holder evicted its replica before the put was acknowledged, and another was drained. No node or server failed. The cause is not known |
| 57001677 | A needless repair | It follows a rolling restart, a wipe and `recover` |
| 57002253 | The pool does not serve a minute after its last fault | Three nodes were unproved, and the simulated operator gave its order only at 93 s, since it declines half the time. The new generation's owners then took their shards |

## The last runs of the round

The aim was 150,000 new seeds. **Only 110,000 ran, of which the table has the first 70,300,** since they shared 32 cores with compilers. None gave wrong bytes, revived a version or lost an object. One miss gave a wrong reason, and six other seeds failed a check.

| Kind | First seed at `97b29f29` | Seeds | Failed | First seed at `5df2003c` | Seeds | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| Ordinary | 2000000 | 12,000 | 2011360 | 3000000 | 20,000 | |
| Hard | 12000000 | 4,000 | | 13000000 | 10,000 | 13004875, 13008416 |
| Drives | 22000000 | 600 | | 23000000 | 1,500 | |
| Bad disks | 27000000 | 600 | | 28000000 | 1,200 | 28000761 |
| Managed | 42000000 | 2,000 | | 43000000 | 4,000 | |
| Lost ledgers | 52000000 | 2,000 | | 53000000 | 4,000 | 53000302, 53000589 |
| Pins and resizes | 62000000 | 1,400 | | 63000000 | 2,800 | 63002648 |
| Resting streams | 72000000 | 1,400 | | 73000000 | 2,800 | |
| All | | 24,000 | 1 | | 46,300 | 6 |

A model replayed each. All that failed at `5df2003c` fail at `97b29f29` too, but for 13004875 and 63002648. The last five rows are open, and no check was changed for them.

| Seed | The check said | Cause |
| --- | --- | --- |
| 2011360 | A miss has the wrong reason | The product's, and [fixed](bugs/evicted-and-called-lost.md) |
| 53000589 | An exception | The check's, and mended. A node got a new copy while a held drive had one. A remove dropped the first, and the second when the drive was back. The checks had been told that this one had failed, and now hear of no drop of it |
| 28000761 | A needless repair | By the narration, the known case of [a set from a disk](bugs/needless-repairs.md#still-open): two holders shed, and then all three crashed |
| 13004875 | The same | By the narration, a drain's copy was shed 79 ms after it was made, while its original was still there, and the drain copied again. Why the check did not allow that was not traced |
| 53000302 | The same | By the narration, the check's. An operator kept two nodes of four, and the replica of one that stayed out was rebuilt |
| 13008416 | A drop for no reason | By the narration, the check's. A drained node dropped its replica, and another holder found damage 0.8 ms later, before the check looked. Two sound replicas stayed |
| 63002648 | An object has only spares | Probably the check's. A node that restarted with less memory evicted the keeper's replica, and then found 17 on a drive. Prints show that it later listed this one and was ordered to keep it. The checks were never told that it was back. No read confirmed it |

Before the fixes of that hour landed, 400 seeds ran from 55000000, 1,500 from 63000000 and 600 from 73000000, and none failed. The table's last two kinds repeat those numbers. After the check's mend, 200 ran from 25700000.

**A run can depend on the heap's layout.** Two of those 200 took another course with the mend, and each first differed in the time of a handover. For 25700191 an unused field in the simulator was enough.
`ShardSet::HandOverUnwanted` keeps its heirs in a map by their addresses in memory, which is the likely cause. Any order is right, and one build replays exactly. It was found after the source had frozen, and should go by the members' ids.

The runs at `5df2003c` then went on to 86,000 seeds, of the same kinds. One more failed. In 73003781 the pool did not serve a minute after its last fault.
Three of its seven nodes and a meta server had died for good, and the other servers had all restarted. `status` named the dead server as awaited, and nobody ran `forget`. By [the guarantees](../docs/guarantees.md#when-changes-wait-for-the-dead) that wait takes over three quarters of the nodes, so this may be a bug. It was not traced.

## The failing seeds of 9042ab2a, as stories

Each was replayed on `9042ab2a`, and still failed. Any later commit gives a seed another run, so replay them there.

| Seed | Now |
| --- | --- |
| 28712422 | [Fixed](bugs/unfinished-put-called-evicted.md), with a story |
| 73003781 | [Traced](bugs/view-of-dead-voters.md), with a story that is expected to fail |
| 28000761 | `ButThereStillIsOneAfterACrashOfThatNode` has its case, by the narration, and is now marked |
| 13004875 | No story yet. Prints show that the draining node's stream broke just after its copy was made, so the copy never took its place in the set. It was shed, and the drain shed another spare to copy again |
| 13008416, 53000302, 63002648 | No story yet. They are still taken for the checks' faults, by their narrations alone |
