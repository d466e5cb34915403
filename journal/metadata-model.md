# The model of the metadata, brought up to the code

## The problem

The design came with a randomized model of one shard. The code then [departed from the plan](nodes-are-the-truth.md#where-the-code-differs-from-the-plan) in 13 ways, five more
changes followed testers' findings, and none had been put into the model. It is now `tests/model/model.cpp`. `make test-model` runs it, and a change to the protocol should go there first.

It stays one file, outside clang-format, clang-tidy and CI. It shares no code with the product, so no change to the product can make it fail.
Names such as `KeepTombstones` are its rules: `build-model/metadata-model trace SEED RULE` tells the story of a run without that rule.

## What it found

All four were also seen by reading the code of the time. None was reproduced on the product. **The model has all four fixes switched on.**

| | Story | Runs | Fix |
| --- | --- | --- | --- |
| 1. A removed object returns | X holds a key, and is paused with the latest mark. The ledger is wiped, an operator forgets the absent, and the key is removed with no tombstone. X wakes, and its mark causes a second repair, which brings the unnamed member back. So X is no stranger, and the base is only X's own floor | 15 of 10,000 | `ForgottenStayOut`: the log notes when it last struck somebody off and had no unnamed member left. A later unnamed member stands only for nodes synced since |
| 2. A sleeper loses its objects | A node is paused. An operator forgets one that died earlier, which raises the floor to the present. The ledger is then lost. No key has changed | 24 of 10,000 | `ForgetToLastSync`: the floor rises only past the last sync of those that were struck off |
| 3. A removed object returns | X spends a while with an owner on another ledger, and the real pool removes its key with a tombstone. X returns synced above the floor, so it may list before the tombstones are loaded | 22 of 2,000 | `AwaitLoadAfterRepair`: that shortcut is only for nodes synced since the last repair |
| 4. A removed object returns | X reconnects while the entry that forgets it is on its way, and is admitted. It is then kept out of the view, a remove leaves it no tombstone, and it joins | 1 of 24,000 | `AdmitByDraft`: a node is admitted by the draft's roster alone |

These counts are from the model as it was at each finding, and its seeds have shifted since. The fourth has not recurred in the final model, in 65,000 runs without its fix.

**A wrong first fix for 1** had a repair raise the base to the last `forget`. It emptied sleepers that were on the roster by name, in 11 of 16,000 runs.
Even with fix 2, a node that fell asleep before the forgotten one died lost its shards to a later wipe, since no floor can tell the two apart. So [the floor now waits for it](bugs/forget-emptied-a-sleeper.md).

**For nodes that start from disks,** which the product does not have yet: a forgotten node that is reset and joins again makes its old disk believable again, so a `forget`
must raise its checkpoint (`ForgetBarsDisk`, seed 10019212). And the model keeps a restarted node's old roster entry when there are disks, where the code's seats replace it.

## Runs with every rule

No violation in 240,000 runs, at about 2 ms each. A run is *excused* once a case arises that cannot be won.

| First seed | Kind | Runs | Sound ledger | Excused | Exercised |
| --- | --- | --- | --- | --- | --- |
| 1 | Dense faults, as before | 100,000 | 54,817 | 13,580 | 125,972 warm takeovers, 38,534 relays, 36,472 trials, 3,319 skipped waits |
| 10,000,000 | Three to seven long mishaps | 70,000 | 18,300 | 25,469 | 69,447 forgets, 75,025 strangers reset, 5,607 repairs that left the base below the floor |
| 20,000,000 | Warm takeovers with slow inventories | 50,000 | 34,641 | 3,520 | 28,940 drops, 32,221 puts and 18,522 single items before an inventory's end |
| 30,000,000 | A server strays to another ledger | 20,000 | 0 | 20,000 | 3,533 repairs that left the base below the floor |

The first kind alone was not enough. In 12,000 of its runs it missed both the old repair's loss and the deleted tombstones, which testers had found on real processes.
Dense faults seldom let five slow steps finish, and the checker stopped looking once a run was excused. So two checks now hold in excused runs too, if the clocks are right:

- With one ledger, a tombstone that was logged after its last fault costs no node its shard.
- A remove holds for every log that descends from the one it was made under, on each node which that log had on its roster, by name or not.

I narrowed the second after it failed in seeds 10036027 and 10046872. There a backup was restored that lacked a node's joining, with nobody in touch who knew of it. That cannot be won.
The first allows the loss of a node that an operator struck off, and of a stranger to the log at that time.

## Can it notice?

| Change | Rule left out | First counterexample |
| --- | --- | --- |
| A repair's base | `BaseFromLackedOnly` (the old rule) | 10000115: a node that missed nothing loses its objects |
| | `BaseFromLacked` (only floors above the log's own count) | 10000135: two versions meet |
| | `DamageRaisesBase`, `KeepTombstones` | 10000644, 30000008: a remove is undone |
| | `OnlyLackedStand`, `FloorInContains` | **None**, in 6,000 long mishaps and 2,000 strays each (earlier versions of the model) |
| | `MarksStandForEarlier` | None, but changes are held up in 219 of 5,000 runs, not 169 |
| Views from the latest epoch | `LatestViewsOnly` (the old rule) | None, but changes are held up in 288 of 5,000 runs, not 169 |
| | `ViewsFromMarks` (no views at all) | 41923: a removed version is read. So the evidence that this change is safe is thin |
| Changes before an inventory ends | `TakePartIfKnown`, `ListedStays` | 20000001: a false miss |
| | `AwaitEarlyDrops` | 20000003: a removed version is read |
| | `ItemsInOrder` (items made ahead of sending) | 20000847: two versions meet |
| | `TakePartIfLeased` | 20000160, but only because the model tells the base at an inventory's end, and the code at its start |
| `forget` | `ForgetRaisesFloor` | 10000010: two versions meet |
| | `ForgottenStayOut`, `ForgetToLastSync` | 10002189, 10000531: findings 1 and 2 |
| | `ForgetAwaitsSleepers`, `ForgetAwaitsMembers` | 10000618, 10001704: [a sleeper loses its objects](bugs/forget-emptied-a-sleeper.md) |
| | `ForgetSparesAdmitted` | **None** in 6,000 (an earlier version) |
| Trial inventories | `TrialIgnored`, `StuckGetsTombstones` | 10000116: a false miss. 10000016: two versions meet |
| | `ExcuseStuck` | 10000312: a miss for a key that a stuck node holds while in touch. That is the change's price, so the checker excuses it |
| Tombstones load late | `AwaitLoad`, `AwaitLoadAfterRepair` | 10000008, 30000008: a remove is undone |
| Marks without members | `Nameless` (the plan) | Changes are held up in 70 of 5,000 runs, so **nameless views more than double that**. But with names, a mark puts a forgotten node back on the roster (10000811) |
| | `SelfNamedOnly` | **None** in 6,000 (an earlier version) |
| Strangers drop the shard | `ResetStrangers` | 10000010: two versions meet |
| Copies and relays | `CopyAfterMirror`, `AwaitRelays`, `AwaitRelayDrops` | 20004893, 20001315, 20007992: a removed version is read |
| | `RelaysLapse` | **None** in 12,000 (an earlier version). The model drops unwanted relays before any lease anyway |
| No wait of 4 s | `SkipOnlyIfAll`, `SkipOnlyIfFed` | **None** in 12,000 each, so the model says little about this change |

Three more differences are in every run, with no broken variant: the epoch is in the log and at least the time (in three runs of four), a seat has one roster entry, and a slow standby stays until a change waits.

Of the plan's 74 rules, 65 still have a counterexample in the first 10,000 seeds, and `UnknownMember` and `ViewsFromMarks` in later ones. I found none in those 10,000 for `RosterFirst`,
`MatchHistory`, `TrimRaisesFloor`, `ViewBeforeLease`, `AnswerMatchesOrder`, `SilenceFromPeering` and `CheckLateMarks`. The plan's search had 50,000 seeds, and none for the last three.

Four other failures were mistakes in the model: a reset that looped, a relay's drop that was not awaited, a drop that was never sent, and a stamp that was read from a damaged log.

## What it cannot express

- Several shards, and so the shared lists of nodes. Pool ids, generations, `init --replace`, and which of two ledgers the nodes obey.
- When an owner keeps or hands over a shard. Handovers are random.
- The index's one entry for each key. The model notes a version for each node, so the code's copies that are "away" with an older version were only read.
- An inventory in many messages. It is one late snapshot, which the node's answers keep up to date.
- Batches of tombstones, and a lost batch that is noticed only after the shard has opened.
- Goodbyes, restarts that keep their memory, and a `forget` of a server, or of a member that is still alive.
- Clock drift, drains, shedding, clients' retries, puts in doubt, and every figure for time or size.

## An open seed: 10010015

Since the rules for disks changed, this seed undoes a remove. No disk takes part. The ledger is wiped, and a node is synced by the repaired log. The ledger is then restored from an older backup while no node is in touch,
which is the first case that cannot be won. A key is removed, and the restored log then loses its tombstones. The base rises only to that log's floor. By our reading the node is above it, because of the sync that this log never knew of.
The model demands more here than the README promises: that a remove holds for every log that descends from its own.
No node ever had the mark of that remove, so this seed is the first case that cannot be won. But [the product had a like fault with witnesses](bugs/sync-forgotten-by-a-restore.md), which `FloorToEpoch` mends in most cases.
The seed still fails, and the checker has not been loosened for it.
