# In doubt, neither serve nor destroy

These rules were in the model of `af5ea743`, in its `doubt.inc`. [Halting and `recover`](recovery-model.md) have replaced them there. [The product has them](#in-the-product) in a simpler form. It also has the small steps: [empty-ledgers.md](empty-ledgers.md), and the holding of a drive that does not answer.

```sh
make test-model
build-model/metadata-model rules 10000000 5000            # a counterexample for each of these rules
build-model/metadata-model trace 10000098 AwaitKeepers    # one of them, told
```

The word `earlier` leaves them out, and each seed then runs as it did in `217af9ec`. The model's seeds on other pages need it. Below, "planned" means with these rules, and "the product's rules" without.

## The problem

A replica is either served or destroyed, so each doubt ends in a dead version or a loss. Testers showed these on real processes:

| | Story that records it | Step that mends it |
| --- | --- | --- |
| A wipe that the pool notices brings removed objects back | `AWipeUndoesNoRemoveWhoseWitnessesHaveRestarted` | 2a |
| A wrong date and a restore undo later changes | `AWrongDateUndoesNoRemoveThatIsMadeAfterARestore` | 2b |
| Three mishaps undo a remove | `NorOneThatComesJustAfterAHandover` | 2b |
| A disk that is left out is emptied | `OneThatIsLeftOutIsAwaited` | 3, [in the product](named-drives.md) |
| One lost write costs an absent node a shard | `OneLostWriteCostsAnAbsentNodeOnlyThatKey` | 4 |
| A disk that missed nothing is not served after a wipe | `ARunningServerVouchesForTheDiskOfItsOnlyNode` | 4 |

The model hid most of that. `ExcuseAmnesia` excused a whole run once any owner opened uninformed, and `MayLose` let any disk go after any fault of the ledger.

## The design, in the order in which to build it

Each rule's seed is a counterexample without it. *Dead* means that a removed or replaced version was read, or met its successor. *Lost* means that a sound replica was destroyed.

### Step 2a: an untrusted log vouches for nobody

**Holding.** A node that is told to hold a shard unlists its replicas, keeps with them its last sync and the epoch in which it began to hold, and joins as an empty node. So it serves new objects at once.
It offers held replicas to the owner. One that a tombstone ends is dropped. One that is proved sound comes back as a repair's copy does, with the node itself as the source, so the index needs no new state.

**Keepers.** An entry's *keepers* are the nodes that were in touch when it was written, which are nearly its view's members. One of them witnesses the next entry.
So if every keeper of the latest known entry has shown a mark that the log contains, nothing later was lost. A repair logs a *gap*, which awaits those keepers. What was synced before the gap is held until it closes.

| Rule | Says | Without it |
| --- | --- | --- |
| `AwaitKeepers` | An open gap holds every replica from before it | 10000098, dead |
| `OneWitness` | No entry counts with no witness, and no shard opens with no node | 10001362, dead |
| `KeeperWitnesses` | If a keeper is in touch, one is among the witnesses | 10002940, dead |
| `EarlierKeepers` | The keepers of the entry before are awaited too, since the last may never have counted | 50000003, dead |
| `GapsInMarks` | Marks carry open gaps, through a second wipe | 10001153, dead |
| `LeaseVouches` | A node whose lease is running has missed nothing, and holds nothing. So a wipe under a running pool stops no read | 10000000, held in service |
| `LeaseRunsNow` | That lease must run when the owner judges, and not only when the node reported | 5446, dead |
| `NoticeRestore` | A log is untrusted if a running server, or the ledger's identity, shows a restore. That is noted in the ledger | 10002226, dead |
| `ReleaseHeld` | Held replicas are judged again | 10000139, held for ever |
| `HeldNeedTombstones` | They come back only if every change since has left a tombstone for unnamed nodes | 10000073, dead |

### Step 2b: no order rests on the date

An epoch is a counter with random low bits, so two ledgers never use the same one. The history says with which entries each epoch began. Two epochs are *ordered* if one began with the other, and stamps are compared only then.

| Rule | Says | Without it |
| --- | --- | --- |
| `HoldUnordered` | A tombstone that is not ordered with a version of its key holds that version | 50000023, lost; 50000393, dead |
| `HoldUncovered` | A node is held if some epoch never knew of its last sync, and did not have it on the roster throughout, by name or not | 10003725, dead |
| `HoldIfForkTrimmed` | The same if that epoch's tombstones may have been trimmed | 10004078, dead |

Step 2 is safe without the others. With steps 3 and 4 left out, 12,000 runs gave no dead version: 532 lost a replica as today's product does, and 35 held one needlessly.

### Step 3: drives have names in the log

| Rule | Says | Without it |
| --- | --- | --- |
| `NameDrives` | The log lists the drives of every node that reports. The checkpoint waits for each one's label, on whatever node, until `forget absent` | 50000012, lost |
| `AwaitUnnamedDrives` | After a repair the names are lost, so it waits for as long as unnamed nodes are on the roster | 50000006, lost |

Drives already have ids. Report them with their labels, list them as `meta/log/node_lists` lists nodes, and strike one off when it is drained. A copy of a drive that runs speaks for the original too, which is then an old copy.
It costs what an absent node with disks costs: while a drive is away, changes log tombstones.

### Step 4: a mark has the latest tombstones

| Rule | Says | Without it |
| --- | --- | --- |
| `TombstonesInMarks` | A repair logs again those that it lacks, and does not raise the base to the mark's floor | 10000319, lost |
| `OmittedRaiseBase` | It raises the base over those for which the mark had no room | 10000141, dead |
| `StruckInMarks` | And past the nodes that were forgotten. `forget` then waits for sleepers by that stamp, not by the floor | 10000153, dead |
| `BelieveDisks` | A repair no longer bars every label | 10000574, lost |
| `CheckpointInMarks` | It takes the checkpoint from the marks instead | 50000014, dead |

**`BelieveDisks` must not come before `TombstonesInMarks`.** A tombstone that is only for a disk raises no floor, and with that order seeds 10000289 and 10000299 give dead versions.
A log with damaged tombstones is simply treated as wiped. In the model every node has the latest 100 tombstones, or in a quarter of the runs 0 to 3. In the product a witness may have missed earlier entries, so it must be sent what it lacks, or say from where it is complete.
[The bug's page](bugs/repaired-log-bars-sound-replicas.md) says how the product has this step.

## In the product

Step 2 is in `meta/log/gaps` and `node/control/holds.h`. A model built it. The code says *members* for keepers, since a spare has a keeper too. **These departures were tried in the simulator, and not in the model:**

| The model | The product | Why |
| --- | --- | --- |
| Each replica is held, and offered by itself | A shard holds what was put before the gap's epoch. It is released by an ordinary inventory | One field for each shard in labels and kept memory, so no new format. The price is that the node can take no copy of an older object |
| A gap names its keepers | It counts the nodes whose marks put them in the view, or matches the sum of their incarnations | Names would cost 8 bytes for each node in each mark |
| The keepers of the last two entries | Those of the last view, and of the one before if the last may not have counted | The same in the terms of views |
| A fork holds only contested keys and uncovered nodes | A fork opens a gap that only an operator closes. Epochs keep their dates | No stamps of two histories need be compared. It holds more |
| | It is no fork if every node of the lost history is still a member of the log's views | Changes have waited for them. Without this, `ANewNodeDoesNotReviveTheOldFileWhileTheOthersAreAwayForLessThanALease` held its object |

A server of `217af9ec` refuses a report with a nested field that it does not know, and its nodes repeat such fields of a mark. So each side says whether it knows gaps, and stored marks keep the new fields apart. A node of that release holds nothing, and [drops what a later one held](bugs/rollback-ends-a-hold.md).
The history is about 400 bytes for each shard and attachment, and is parsed only in a repair. Its cost in a takeover, and the one more atomic load in a read, were not measured.

The testers' scripts for the noticed wipe and for both wrong dates show no harm. The one that recovers from a lost etcd also kills two of three nodes, so its survivor now holds all 60 objects: that is `ExcuseLostKeeper`, below. A copy of it that runs `rangewell forget witnesses` reads all 60.

`OneWitness` is [only for tombstones](bugs/unwitnessed-remove-undone.md), and `NoticeRestore` [spares a log whose members all report](bugs/seen-restore-was-trusted.md). A witness that comes after the repair [is no fork](bugs/late-witness-taken-for-a-fork.md).

### Long histories

A mark has 16 epochs, and older ones counted as contained, by their numbers. The head now also keeps the terms of up to 256 earlier epochs, but only while a node or a disk may be away since. That is at most 2.3 KB.
After a repair, a node that was last synced in an epoch that nobody remembers is held. `AForkIsNoticedAfterManyTakeovers` shows both.

| Other option | Why not |
| --- | --- |
| A longer history in the marks | Every node gets it for every shard at each takeover |
| Terms that can be verified from a secret of the log's | A backup has the secret too. To tell n random epochs from all others takes space for n |
| Compare a node's last sync with when the log saw it leave | It misses nodes and disks that the log never knew |
| Hold, or drop, whatever is older than the 256 | A ledger that flaps can use those up in an hour, and with a sound ledger survivors must be served |

So one overflow is left. In one run, X sleeps through over 272 takeovers, and must be served. In the other, its epoch was lost in a restore that nothing showed, as many takeovers ago, and a wrong date gave the next epochs lower numbers. The pool serves X: `AForkIsStillMissedOnceTheHistoryHasOverflowed`.

## The runs

No violation in 60,000 runs, none of which has a date. Seed 10010015 passes, but the planned rules give it another run, so that shows nothing. Its steps are one of the stories from 50,000,000 on.

| First seed | Runs | Sound ledger | Excused whole, for a split | With an excused version or lease | Replicas held | Released | Sound, and still held at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 5,428 | 88 | 93 | 2,802 | 872 | 236 |
| 10,000,000 | 10,000 | 2,654 | 6 | 633 | 7,634 | 870 | 809 |
| 20,000,000 | 10,000 | 6,924 | 1 | 59 | 1,082 | 74 | 31 |
| 30,000,000 | 10,000 | 0 | 10,000 | 5,042 | 4,631 | 1,171 | 146 |
| 40,000,000 | 10,000 | 3,737 | 2,526 | 1,481 | 3,853 | 527 | 267 |
| 50,000,000 | 10,000 | 962 | 5 | 1,903 | 6,894 | 511 | 2,275 |

With the product's rules, 13% of the first kind's runs are excused whole, and 34% of the second's. The fourth kind is a split on purpose, so it checks little but that the pool recovers.
No replica may be held while the ledger is sound, and the checker fails a run in which one is. With the planned rules the checker's three inner invariants are off, and only harm that a client could see counts.

## What is left

The first three can give a wrong answer, and the rest a miss. In each, the pool gets the same inputs in both runs. X is a holder of k that has been away.

| Excuse | One run | The other | The pool |
| --- | --- | --- | --- |
| `ExcuseRollback` (10000163) | The other nodes and the servers crash. X must be served | k is removed. Then the same crash, and the ledger's disk goes back to before the remove, with the same identity. X must not | Serves, since the brief demands the first |
| `ExcuseSplit` | Half of the nodes die | They are cut off with a perfect copy of the ledger, and remove k there | Serves |
| `ExcuseUnkept` (10000149) | Every node is cut off, the ledger is wiped, and they all return | Meanwhile a new node joined, witnessed k's remove alone, and died before the wipe | Serves |
| `ExcuseLostKeeper` (10000179) | A keeper crashes, and the ledger is wiped | That keeper was the only witness of k's remove | Holds |
| `ExcuseFork` (10000487) | k is put under one copy of the ledger, and later removed under another that knows nothing of that | The remove came first | Holds |
| An overflow, of the log or of a mark | The tombstone that was lost was k's | It was another key's | Drops the shard |

The third was not on the issue's list. It could be closed by making changes wait while every keeper is alive and silent. But the pool cannot tell that from their deaths, after which changes must go on.
It could also be closed by holding whenever no process that ran through the wipe can vouch for that time. That was rejected on paper: a server's machine that fails with its SQLite ledger looks just so, and a wipe must then cost the nodes nothing.
The first excuses only the versions that lost entries had ended, until they are ended again, and the leases of a lost epoch. `MayLose` now allows an overflow, a `forget`, and a drive that is, or has, a copy.
It is still a little wide in two places: a `forget` excuses every drive that was labelled before it, and `ExcuseFork` excuses any hold in a run that has forked.

## Options, and wrong guesses

| Option | Outcome |
| --- | --- |
| Await all but two of the nodes, and make every entry wait for three witnesses, or record how many it had | Rejected on paper. With 2 of 600 nodes up, removes must work, and the count is then known only to those two. Awaiting all keepers needs one witness and no count. Its price is that one dead keeper holds every replica whose lease has lapsed |
| Let one node with a running lease close the gap for all | Rejected on paper: only a few nodes get each mark at once |
| Give no lease to a node in doubt, in place of holding | Rejected on paper: the pool would serve nothing |
| Release by attaching again with the old stamp, as a disk does | Rejected on paper: the node's new replicas would bear that stamp too |
| Stamp a fork's tombstones afresh at the repair | Rejected on paper: they would end later puts of their own side |
| A `disk_floor` in the marks | Not needed once marks have the tombstones and the checkpoint |
| Make a tombstone wait until every member is synced | Not needed: `HoldUncovered` and the tombstones in marks cover that case, with no wait |

The model found four holes in my design:

| Seed at the time | Hole | Rule |
| --- | --- | --- |
| 197, 10000694 | A remove was acknowledged with no node in touch, so nobody could testify to it | `OneWitness` |
| 4511 | `forget` waited for sleepers only if it raised the floor, which tombstones had raised already | `StruckInMarks` |
| 5446 | A node reported a running lease, and the owner judged it 20 s later | `LeaseRunsNow` |
| 10002928, 10002949 | After a perfect rollback, a lease from the lost epoch outlived the new owner's first miss | None. It is part of that case, and I added it to the excuse |

Two more were mistakes in the model: a node that was told to hold again and again, and gaps that doubled at each repair. One run grew to 105 GB, so try a change under `ulimit -v`. Random faults gave no counterexample for four rules in 12,000 runs each, so the seeds from 50,000,000 tell their stories.
Nothing here was measured on the product, so the cost in put rate of the larger marks is not known.

## Wrong guesses in building step 2

| Wrong guess | What showed it |
| --- | --- |
| New fields in a mark are harmless to an older release | Servers refuse a nested field that they do not know. Each side now says whether it knows them |
| Only reads go through `Store::Open` | Saving kept memory does too, and would have counted a held replica as being only on a disk |
| Three stories got no relay because the owner lacked the manifest | It had it. Their first relay was opened for heat, and pulled behind the readers |

It also brought [a bug in the client](bugs/old-timeouts-refused-a-burst.md) to light.
