# One view for the pool

This was designed in the model, `tests/model/membership`, and then built. What the model lacks is marked **(not modelled)**. [As built](#as-built) has where the product departs from the design,
and [Where it stands](#where-it-stands) has the figures and the next steps. "Today" is `63604b1b`, which had views in each shard. [The manual](../docs/metadata.md) describes the result.

```sh
make test-model
build-model/membership-model costs                      # the counts below
build-model/membership-model one trace 13 StayNumbers   # one counterexample, told
```

## The problem

Views, leases, marks and votes are kept for each shard. One node's death writes 256 heads twice, and sends each node 256 marks twice. With 600 nodes that storm failed 26 to 42% of reads.
Patches that only slowed the views broke a promise: reads must outlast the ledger and a server that die just after a change.

Two forms were modelled, with several shards that move between servers, entries batched to one a second, lost messages, and servers that fall behind on the deltas:

- **By server.** Each server has a log of views for its own shards. A shard that moves inherits the views and the roster that it leaves.
- **One view.** The pool has one log of views. Any server may grant a node its one lease.

**We chose one view.** It is cheaper, it has fewer rules, and a shard's move does not touch any lease. The other form can still stop reads when a shard moves.

## Costs

N is nodes, M meta servers, and S shards. A dead server has S/M shards, which go to r = min(M − 1, S/M) others. Messages are those between nodes and servers, beyond the idle ones.
An *item* is what a message says about one shard. The formulas fit the model's counts at (N, M, S) = (16, 4, 16), (32, 4, 16), (16, 8, 16) and (16, 4, 64). Today's column was read from the code.

| | Today | By server | One view | One view, at 600, 16 and 256 |
| --- | --- | --- | --- | --- |
| Idle, each second | 2NM messages, which visit every shard | 2NM | 2NM, which visit none | 19,200 |
| A node dies: the ledger's writes | 2S | 2M | **2** | 2, where today has 512 |
| Its messages | 2NS marks, each with all live views | 18M | 18M | 288, where today has 307,200 marks |
| A quarter die in one second | Several times that | As for one | As for one | |
| A node returns: writes | 2S | 2M | 2 | 2 |
| Its messages | 2NS marks | 19M, with 3S items | 19M, with 3S items | 304 |
| A server dies: writes | The map, and about 3 for each shard that it owned and 2 for each that it stood by | The map, 2(M − 1), and 2S/M | The map, 2, and S/M | 19 |
| Its messages | N marks for each of those writes, and polls | 422 at the first size, with polls | 2Nr + 18(M − 1) + 6S/M: 174 at the first size, with no poll | 18,366 |
| Its items | 3NS/M, and the marks | 3NS/M + 12S/M | 3NS/M + 6S/M | 28,896 |
| No ledger, each second | 3NM, with S numbers in each vote | 3N, with M + S numbers | **3N**, with one number | 1,800 |

All three also renew 4M times a second. The model has no standbys, which add up to two writes for each shard that gets a new one, and six messages for each write.
A takeover's items are the attach, the inventory and the sync. Only the inventories' digests can make those cheaper. A change that passes an absent node may add one entry, to raise the floor.

## The design

### Words

| Word | Is |
| --- | --- |
| View log | One log for the pool. Its entries are numbered from 1 in each generation |
| View | A set of *members*, which are nodes' runs, and a set of servers' runs. It has the number of the entry that made it. It is *live* until it is retired |
| Stay | The unbroken time for which a run is in some live view. It has the number of the entry at which it began |
| Keeper | The server that writes the view log: the first in the map that is not cut off |
| Latest, settled, counted | For one server: the last entry that it has read; the last that every server in the map has read; and the last settled one that nodes have witnessed |
| Current | A node's shard, once its owner has synced it in the node's present stay |

**The invariant:** no change passes by a member of a live view. So a node whose shard is current, and whose lease runs, has missed nothing, whoever granted that lease and whoever owns the shard now.

### State

| Where | Has |
| --- | --- |
| The view log | The live views. For each run on the roster: its `stay`, or `absent_since`; and `on_roster_since`. One `floor`, which is an entry's number. The history of keepers' terms |
| A shard's head | Its history, tombstones, base, checkpoint and drives, as now. Its `standby`. And `passed`, an entry's number. **No views, absences or floor** |
| A server's renewal | `has`: its latest entry. `silent`: the latest view's members that it does not hear. `heard`: other nodes that it hears. `leased`: nodes outside that view to which it has given a lease that may still run. `given_up`: stays. `wants_floor` |
| A server's memory | Its three entries. For each node, when the last lease that it gave ends. `current_at`: when it sent the last read that left it with the ledger's last entry. Its doubts |
| A node, once | The lease's end. `stay`, `given_up`, `leased_under`. The pool's mark |
| A node, for each shard | `current`. Its owner, epoch, term and `synced`, as now. The position of the last entry that it witnessed |

Every list in a renewal is as long as the fault, and empty in a sound pool. They replace the gossip's digest and its full lists.

### Messages

| Message | Has |
| --- | --- |
| A node's heartbeat | Its clock, the pool's mark, `given_up`, `asks_poll`, and the shards of this server that are not current. Reports only on shards with news |
| The answer | The mark of the settled entry, if the node lacks it. A grant: `stay`, `on_roster_since`, the counted entry's number, and the node's clock. The server's clock. News only for shards that have some |
| The pool's mark | A position, with its history; the floor; and the count and the sum of the runs in live views, with whether this node is one. **No node is ever sent a list of members** |
| Attach, inventory | As now, but the report's mark is only a position |
| Sync | The inventory's end: the stay that it is for, after the drops |
| Poll, vote, renewal | A number; the number of the voter's mark; and a grant |

### Rules

Each has its name in the model, and the seed that fails without it. The harm is a removed object that is read, unless the row says otherwise.

**A node**

| Rule | Name, seed |
| --- | --- |
| It serves a shard only while its lease runs and that shard is current | `SyncBeforeServing` 13 |
| A grant of a later stay makes every shard not current. It ignores a grant of an earlier stay, and a sync that is not for its stay | `StayNumbers` 13 |
| But the shards stay current if its old lease is still running when that grant comes. That happens only after `recover` | `CarryOnlyIfLeased` 15. Without `CarryIfLeased` reads pause in 85 of about 190 recoveries, and not in 4 |
| If its last stay is below the grant's `on_roster_since`, it first drops everything. One that has had no stay does too, unless it started from a disk or an operator has kept it. No owner resets a stranger any more | `StrangersDropAll` 5 |
| It takes no put or copy for a shard that it could not serve | `PutsNeedLease` 20 |
| It drops a shard whose `synced` is not above the base, unless the shard is current | `NodeJudgesBase` 566: a loss |
| To resign, it ends its lease, takes no more grants of that stay, and says `given_up` in each heartbeat until it has another | `RefuseGivenUpStay` 266 |
| After 2 s without a grant it asks the first server that answers it for a poll. It asks all once its lease is 2 s short of a poll's | `AskAllWhenShort` 225: reads stop |

`synced` moves only with an answer from the shard's owner that has a grant, while the shard is attached and current. A broken stream or a takeover leaves `current` as it is.

**Any server**

| Rule | Name, seed |
| --- | --- |
| It grants only while confirmed, only if its latest view names it, and only to that view's members | `GrantIfConfirmed` 24, `GrantIfNamed` 1735 |
| It grants nothing once it has asked the ledger to take it out of the map | `GrantUntilLeaving` 195 |
| It grants only for a stay that began at or before its counted entry | `GrantIfCounted` 4899: reads stop |
| It gives nodes the mark of its settled entry, and of no later one. So any server that survives can poll | `MarkIfSettled` 1035: reads stop |
| It sends a newly settled mark to three nodes at once. The entry counts when three have it, or all that it hears. One is a member of the view that counted before, if any is heard | `WitnessViews` 1040. `MemberWitnesses` has none here, but has in [the other model](recovery-model.md) |
| When it joins the map, it reads the view log to its end before it grants or owns anything | `JoinLoadsViews` 390 |
| It neither grants, gives marks, keeps the log nor changes anything for 4 s after it starts or wakes | `Gather` 10535 |
| A mark that it lacks is a *doubt*. It halts only if a read that began afterwards lacks it too. Until then it acts as in those 4 s | `HaltAfterRead` 1: a sound pool halts. `DoubtStopsGrants` has none in 10,000 |
| It halts if the ledger lacks its own latest entry | `ServersRemember` 1060 |

A server that can renew but cannot read the deltas holds up every join and every retirement. So after 2 s of that it must stop renewing **(not modelled)**.

**A poll**

| Rule | Name, seed |
| --- | --- |
| Any server polls its latest view, if that names it and a node asks. It gives the poll up when it reads a later entry | `PollIfNamed` 465 |
| A vote counts if the voter was one of the view's first members, and its mark is **not later** than the server's latest entry. An older mark counts | `LaterVotesDoNot` 2. `OlderVotesCount` 39: reads stop |
| It needs over three quarters, as now. The members that asked get 7 s from their heartbeats before the poll | `PollQuorum` 60 |
| No such lease runs past `current_at` and the outage limit. The server applies that limit, and not the node | `OutageLimit` 28 |

So reads outlast the ledger and **all servers but one**, at any step of a change. Nothing has to reach the nodes quickly, which is what the patches lacked.

**The keeper** writes at most one entry a second, with all that has happened. Each is guarded by its membership and the log's position (`GuardedViews` 1). It has no state but timers, which a new keeper starts again.

1. **Retire** each older view that has run out. Those of its members that are in no other live view become absent.
2. **Release** each run whose `given_up` is its present stay. It leaves every view at once, becomes absent, and still counts in those views' sizes. It may join again only in a later entry.
3. **Propose** a view, if the nodes that any server hears, or the servers in the map, differ from the latest view's. A run that is in no live view begins a stay. One that was not on the roster gets `on_roster_since`, unless the roster has the nameless.
4. **Raise the floor** to the latest `absent_since`, if any server `wants_floor`.

A view's *leavers* are its members that are in no later live view. It has run out when:

| Rule | Name, seed |
| --- | --- |
| Each of its servers that is in the map `has` the next view, and has no leaver in `leased` | `AwaitEveryServer` 58, `AwaitServersLeases` 17 |
| If those are all its servers, that is enough. This is the usual case, and takes 11 s from a dead node's last heartbeat | `CloseByServers` 84: removes hang |
| Otherwise 11 s have also passed since the keeper saw the last of the others leave the map, | `AwaitExpelledLeases` 5961 |
| and 7.7 s since the view was *closed*: | `WaitOutRenewal` 2171 |
| a quarter of its first members have a mark of the next view or later; or each of those servers has stopped or runs again at its address; or the outage limit has passed | `CloseView`, `CloseQuorum` 419 |

A view with no servers runs out after 11 s, and one with no members at once. The keeper logs its progress towards the outage limit once a minute, as owners do now **(not modelled)**.

**An owner** goes by the union of its latest and its counted entry (`OwnersUseCounted` 2).

| Rule | Name, seed |
| --- | --- |
| A change waits for every member that may hold the key, whether or not this owner hears it | `AwaitMembers` 2 |
| It passes an absent node only when that one's `absent_since` is at or below the counted floor. It sets `wants_floor` as soon as it begins to wait, so that the floor rises in the entry that retires the view | `FloorBeforePassing` 240 |
| It logs a tombstone for an absent node, unless that one's `absent_since` is at or below the head's `passed`. Three nodes witness the entry. **No other node gets its mark** | `Tombstones` 13, `WitnessTombstones` 10 |
| It syncs a node only with a grant, by the draft's tombstones, and again in each new stay | `SyncByDraft` 28 |
| A trim raises `passed` only as far as the base is above each absent node's last sync. For a node that it never synced, it takes the time of its takeover | `PassedByBase` 183 |
| `forget` is one entry of the keeper's, which also raises the floor to that node's `absent_since` | `ForgetRaisesFloor` 40 |

An owner may skip the wait for its tombstones only for a node whose shard is current, with nothing prepared. That replaces the test by the floor **(not modelled)**.

**`recover`** keeps [its steps](recovery-model.md), and judges by the pool's mark. A new generation's view log begins with one view of the nameless (`NamelessView` 952).

| Rule | Name, seed |
| --- | --- |
| A node is proved only if each shard in which it has replicas is current, | `ProofNeedsSync` 20 |
| and its lease is running, or else the roll is full and its `leased_under` is at or above the newest mark's floor | `AboveFloor` 2 |
| A roll is full if every member of that mark's live views answers, under the same conditions and confirmation as now | `EveryMember` 30 |

The map then keeps one floor for latecomers, and not one for each shard. Two histories may still show in any shard's marks, so the roll call still collects those **(not modelled)**.

### What it costs

- A remove of a dead node's key takes about a second more, and a new node's first lease about a second more, since an entry must settle and count **(estimate)**.
- A node that is stuck with one server must leave the pool's view, and so all its shards. Today it loses only that server's. A server would list it in its renewal, and the keeper leave it out until it gets through a trial **(not modelled)**.
- If over three quarters of the nodes die with **any** one server, changes to their keys wait in every shard. Today that holds only for shards which that server owned or stood by.
- The keeper's death holds up joins and retirements for 2 s, and restarts their timers. It stops no lease.

## Stored formats (not modelled)

| Stored | Change |
| --- | --- |
| `rangewell/watched/views` | New. The view log's generation, position, history, and the number of its snapshot. Each renewal reads it already |
| `rangewell/views/delta/NUMBER` | New, and written in one transaction with that. Runs that join, with their names; runs that leave, are released or forgotten; the servers, if changed; the views that are retired; the floor. Each cell has a checksum, and a damaged one halts the pool |
| `rangewell/views/snapshot/NUMBER/TERM/PART` | New. The whole state, in parts, after every 256 entries. The sweeper deletes what is older. A server that finds a delta gone reads the snapshot |
| `PoolMap` | Gains `has_view_log`, which tells a log that is lost from one that has yet to be begun |
| `LogHead` | Gains `standby`, `passed` and `converted_in`. `views`, `absences`, `floor` and `unnamed_from` are no longer changed |
| `kept::Control` | Gains the pool's mark, `stay`, `given_up` and `leased_under`. A label needs only the mark |
| `kept::Shard` | Gains `current`, which a label never has. Its mark shrinks to a position |

Labels, checkpoints, named drives and tombstones do not change. `on_roster_since` drops nothing of a run that starts from a disk: each owner judges it by its label as now.

**The migration** needs no `recover` and no new generation. All servers and nodes stop, and start again with the new release. The control stream's version keeps old ones out.

1. A keeper that finds no view log waits until no member is of an earlier release, and reads every head. Entry 1 has one view with no servers, whose members are those of all the heads' views. Every run in any absence is absent, and so are the nameless if any head has them. `on_roster_since` is 0 for all.
2. An owner's first entry sets `converted_in` to its epoch, and leaves the old views and absences as they are. Its `standby` is none, so this takeover is cold.
3. A node's old state reads as no stay, and no shard current.
4. The shards' old rosters may differ, as after half a `forget`. So a node whose `synced` is from before `converted_in` is also judged by that head's old roster, as today. The old lists go when the base passes that epoch.

## As built

It went straight to the final form. Building it in four steps, with both kinds of view for a time, was planned and dropped. The simulated pool served at the first build, and about 45 of its 800 stories failed.

| Part | In `src/meta` |
| --- | --- |
| The log's state and its deltas, with no I/O; its cells; reading it | `views/view_log`, `view_cells`, `view_reader` |
| What the next entry says; when a view has run out; writing | `views/proposal`, `closings`, `keeper` |
| The renewals' lists | `ownership/gossip`, `watches` |
| Settling, counting, doubts and grants; polls | `views/grants`, `polls` |
| What the views mean for one shard | `ownership/places` |
| An earlier release's ledger | `views/migration`, `log/earlier_formats` |

### The log and its keeper

| The design | The product | Why |
| --- | --- | --- |
| Entries count from 1 in each generation | From the generation's number times 2^32, as epochs do | Stays and marks then only rise |
| A keeper has one term | It takes a new one whenever it tries a number again | Otherwise a write whose answer was lost, and a ledger that went back, could give two entries one position |
| The deltas are a second read, which may lag | A poll has the map and the log to its end, or fails whole | `JoinLoadsViews` then needs no code, and the map and the views are always of one instant |
| A server that cannot read the deltas stops renewing | Any other fences it after 4 s, and it is not the keeper meanwhile | If every server's reads were slow, all would stop. At first only the keeper fenced, and could be the one that was stuck. Story: `AServerThatRenewsButReadsNoEntryIsExpelledSoThatNodesCanJoin` |
| One entry a second | Sixteen at once, and then two a second. A server with news polls faster for 0.4 s, at 200 polls a second for the whole pool | A node's restart takes two entries, and used to take milliseconds |
| A new keeper starts its timers again | Every server runs them. The keeper is the oldest member that has gathered its nodes | A keeper's death then holds up no retirement |
| Any confirmed keeper writes | Not until a node has come to it | A server alone on an old ledger retired every member, and said *miss* at once when a new node came: `ANewNodeDoesNotReviveTheOldFileWhileTheOthersAreAwayForLessThanALease` |
| `forget` raises the floor | The run is flagged, and leaves the roster when the floor passes it. Any server writes that entry | The raised floor cost an earlier sleeper its proof, which `AnEarlierSleeperKeepsItsObjectsIfTheLedgerLosesAForget` forbids. In the model as `ForgetRaisesFloor` 220 |
| No `on_roster_since` while the roster has the nameless, and so no `forget` then | It is always set, and spares only a node that has had no stay in this generation | The nameless stay until `forget absent`. `NamelessOnlyIfNew` 320 |
| A stranger drops everything | Only if an operator gave it up. One that [lapsed by time](new-runs.md#a-run-that-returns-after-it-has-lapsed) stays out whole | The log keeps the last 4,096 runs that were given up, and one bit |
| Only a later mark counts towards closing | So does a voter that has ended, is forgotten, or has a successor at its address | See below |
| In the model a server that `recover` has fenced does not gather its nodes again | It gathers them for 2 s, and not for 4 | The first lease now takes several trips to the ledger. With 4 s and a slow ledger, leases lapsed in 5 of the 120 runs of `WipeInAnOutage`, and now in none |
| A renewal has no checksum | It has one | A flipped bit in `has` or `leased` could retire a view early |
| The roll call asks the servers that a node's views name | A leased node lists the servers that it knows | No node is sent a view |

**Successors and closing went back and forth.** The rule was taken out, since a clone at a voter's address then ends the wait for originals that a server still polls. That made a power cut with one dead meta server need `rangewell forget`, which the released guarantees say it does not.
So it is back, with that assumption stated. The model has it as `SuccessorsClose`, and has no clones. `OneStillEndsTheWaitForOriginalsThatAServerPollsBeyondAPartition` shows the harm.

**Two things got better by themselves.** A takeover no longer costs a sleeper its proof, since marks of the one log can be compared where stamps of two epochs could not. And a fork is noticed through 1,024 keepers' terms, where it was 272 takeovers.

**A guess that was wrong:** that `src/` would end shorter. It has 2,600 lines more, of 68,500. The shards' views, absences and polls were about 900 lines. The log, its keeper and the migration are about 1,400, and splitting four large files by job added most of the rest.

**An idle pool asks as much of etcd as before:** each second, each server makes four renewals and four polls, and each poll has a second call for the ledger's identity. etcd took 0.9 of a core under `fleet` with both designs.
The cost is in the calls, and not in the bytes. Polling half as often would save about a quarter of the calls, but would add up to 250 ms to every takeover, so it was not built. A watch would end the polls, but needs another proof of the ledger's identity.

### Owners

| The design | The product | Why |
| --- | --- | --- |
| A change waits for every member | Not for one whose stay began after the takeover, and that this owner has yet to sync or ask for an inventory. That one counts as absent | A node that returns and reaches only other servers would hold up every change. Only this owner could make the shard current there |
| Only three nodes get a shard's mark | So do the 32 whose names have the least hashes, with heartbeats that are due anyway | All nodes used to have it within a second, and three can fail together |
| A stuck node is left out until it gets through a trial | Only until its stay has ended | By the first row it then holds up no change, and can serve the other owners' shards |
| An old head's roster resets a stranger | The owner names the head's conversion as that node's base | It needs no order of its own, and receipts still count |
| Nothing is said of a farewell | An owner that has heard one goes by it at once | A remove after a planned stop does not wait for the keeper |

The first row is in the model. Without `InheritStays`, `AwaitSynced` or `PassedForReturned`, a removed object is read at seeds 2, 1 and 1964. With every rule, 10,000 new seeds had no violation.
`InheritCarriedStays`, `AwaitLatecomers` and `FloorForReturned` have no counterexample in 62,000 seeds, and no story. They are kept on argument alone, and each can only make a change wait.

**What the model lacks, reasoned through.**

| Case | Why it still holds |
| --- | --- |
| Warm takeovers | The head names the standby, and an epoch's first entry clears that. So a name is always of the last epoch, in which puts waited for that standby. The mirror says which keys a silent node may hold, and the views only whether it may be serving. Neither depends on the other |
| Misses | They go by silence, as before, and not by leases. A node that has reported counts from then on, though the views have yet to name it, since it no longer joins a view within milliseconds |
| Prepared puts | A put's tombstone commits it, for any later owner. So the floor must count before the tombstone is written, and the two cannot be awaited together. The first change to pass an absent node pays for one more entry |
| Listing | A node that is sending its inventory is a member, since what it has listed is not held against a later tombstone |
| Disks | The checkpoint's argument never asks whose disk it is, and needs only that a label is the stamp of a sync. `synced` moves only while the shard is attached and synced. A node with disks is asked for its inventory only once the entry that names them counts, which its first view used to see to |
| Receipts | They hold for any set of them, and for whoever brings the version. A node that the base has passed is a stranger to the shard, as when it left the old roster. One that the keeper has forgotten drops all or stays out, with or without receipts |

**One loss was found, by a story.** A returning node used to wait for a view, and so for every entry before that. Without the view it was synced by the draft at once, and dropped a version for a put whose tombstone then never landed. Both versions were gone.
It now lists only when the draft that it met counts. The model has no puts that replace, so it could not show this, and does not have the rule.

**The count of messages** is `CostOfFaults`. It makes the same faults at two numbers of nodes and two of shards, and takes the part that grows with both. The node holds 600 objects, and there are four servers.
These are the bytes between nodes and servers in 30 s, beyond those at rest:

| Nodes | Shards | At rest | It is paused | It returns | It dies |
| --- | --- | --- | --- | --- | --- |
| 40 | 8 | 1.25 MB | 0.26 | 0.41 | 0.09 |
| 40 | 256 | 1.26 MB | 0.49 | 0.76 | 0.40 |
| 6,000 | 8 | 176 MB | 4.8 | 5.1 | 3.2 |
| 6,000 | 256 | 180 MB | 2.4 | 0.8 | 3.8 |

With 6,000 nodes the figure at rest itself differs by 3 MB, which is 2 bytes for each pair of a node and a shard. So that run shows only that a fault is lost in the noise, and the run with 160 is the sharper test. It took 7 minutes and 2.2 GB.

The test failed twice before it passed, for a node's death logs receipts in every shard. Its limit is 2 bytes for each pair. The first two rows had an earlier way of placing the objects.

| Who gets a shard's mark | Bytes for each pair, at a death |
| --- | --- |
| The first 32 to send a heartbeat after any entry. Entries land at different times, so that was everyone | 4.5 |
| The same 32 always. But a node that witnessed one entry was also sent the marks of all other shards | 8.4 |
| The same 32, and a witness only what it is to witness | 0.8 |

**Work that follows what changed.** These are counts in the simulator. Neither change was timed by itself.

| Change | Before, by the code | Now |
| --- | --- | --- |
| Each node has a list of its entries, at 8 bytes for each copy, and one more list has the entries that lack a replica | A pass over all entries at each stream's end, inventory's end and change of place | No visit at all when an empty node is paused, returns and dies beside 400 objects |
| An inventory names each spare's keeper, and a spare outlasts its owner by 2.75 s | Two orders for each object at a takeover | None, after a handover, a crash or a loss of power |
| Puts wait 0.5 s for a standby, and not 0.2. One that keeps stalling rests for 1, 2, 4 and 8 s | | Its gain was not measured. Puts stall 0.3 s longer when a standby's machine loses power |

An entry also goes on that last list when a lookup finds a copy gone, just ahead of the pass. No test reaches that moment.

**Not built: an inventory of only what differs.** The node would skip a shard whose sum matches the mirror's. But the mirror lacks each entry's stamp, size, replica set and keeper, so every put would feed about 45 bytes more.
A full node evicts during a takeover, so sums of whole shards would seldom match, and it would need buckets. And a remove that began before the match must not take that copy for gone.
It saves little while a node has only a few replicas in each shard, and should matter from about a million objects for each server.

**Tests that changed.** The stories that read a head's views or absences read the view log, with the same numbers. These changed in more:

| Story | Change |
| --- | --- |
| All that use `MakeAbsent` | It also waits until the node has been silent for a lease, as it always said. A view is now retired sooner than that |
| `ExpiryStart`'s puts through a stall | A remove raises the floor first. Otherwise the put is not even prepared when the stall begins |
| `ANodeGetsNoCopyUntilALoggedViewNamesIt` | The ledger also drops the view log's entries, which are urgent |
| `ALedgerThatListsANodeTwiceCostsItNothing` | The second run is put in the view log, and not in the heads' lists |
| `Disks`' upgrades | The old head is given a view, which the new code no longer writes |
| `OneThatIsHeldUpSparesWhatIsPutAfterItsTimeout` | Its delay is 600 ms exactly. It was up to that, so the clear sometimes ended in time |
| `LongCopiesFromTwoSlowDrivesDoNotStopEachOther` | Its setup puts from both hosts in turn. One seed put both objects on one node 40 times |

Of the planted bugs that were fitted or added here, 33 in all, each fails a test. They were put in one build behind a switch, not through `plant.py`.
Three needed a new story or check. Two of those had been caught before, by stories in which the pool's mark now shows the loss first.

### Leases, polls and the node

`OwnerLinks` is now four classes: `meta_links` dials, `orders` carries orders out, `object_reports` tells of uses and losses, and `owner_links` keeps the generation and the heartbeats. `lease` and `shard_table` have the node's rules, with no I/O.
At a server, `node_streams` has the nodes' side and `operator_calls` the operators'.

| The design | The product | Why |
| --- | --- | --- |
| A heartbeat lists the shards that are not current | The node ends such an attachment, and says `LAPSED` once | A stream loses nothing, so an idle heartbeat needs no list. The model loses messages, and keeps the list |
| An attachment ends with its stream | It may now end within one, so the node also cancels what is left of that shard's inventory | The end of the old pass would have stood for the next attachment's, whose owner had ignored its first parts. This was found on paper |
| A server waits 4 s after it starts | Or until it has heard every member, if another server on that ledger has waited, or it only dozed | A fresh heir could otherwise sync no node for 4 s. `GatherEveryMember` and `GatherByVoucher`: leaving out either alone had no counterexample in 25,000 seeds. Owners' shortcut had both before, so both stay |
| A server polls if any node asks | Only for a member that it cannot grant a lease, and whose stay is the log's | Nodes that return from a cut all ask at once, and no poll could make their shards current |
| `given_up` is stored | A stored stay is always given up | A node is saved only as it stops |
| Servers only die or are expelled | One may also leave by its own write, and grants nothing once it has sent that | See below. `GrantUntilLeaving` 195 |

**A removed object was read, and only a review found it.** An expulsion waits until the server is no longer confirmed, so the keeper need wait only a lease from then. But a server that leaves takes itself out of the map at once.
If it did not hear the answer, it went on granting for up to 1.75 s. The model had no such fault, and about 7,000 simulated seeds had missed it. Story: `ARemoveWaitsOutTheLeasesOfAServerThatHasLeftUnawares`.

**At rest** a heartbeat visits no shard, lists no server, and has no report of uses beside it. A node's heartbeats are 0.96 to 1 s apart, at random. Its redials pause for a quarter of the time for which the server has been lost, from 0.2 to 1 s.
A server sends to many nodes 32 at a time (`meta/fanout.h`). On four shared cores, 2,000 nodes with 3 servers and 48 shards started, and lost no stream. At rest a node took about 65 µs a second for each server, and a server about 60 µs for each node. Over half of a server's share was the kernel's.

**So step 5 is what is left of the idle cost, and it was not built.** With 2,000 nodes and 16 servers it could save up to three of four cores. But an owner's heartbeat each second also carries its claim, its clock for expiry, the node's room for placement,
the uses of other holders, and the sync that quotas and labels go by. Each has a documented time that would have to change.

**Turns for nodes' streams were built, and left out until [a later form](the-lookups-tail.md).** In a takeover every node answers at once, and a lookup waits behind them all. [The patch](membership-turns.patch) reads those streams in slices, through a `FairQueue`, and makes prompting a node cheaper.
With 2,000 nodes and 3 servers, on four shared cores and in one run each, the loops' turns of over 5 ms after a server's death fell from 17 to 3. The longest stat of the four best of nine keys fell from 17 to 21 ms to 6 to 10, but that of the worst rose from 196 to 346.
The longest turn stayed at 27 ms, just after ten shards were taken over, so no callback is yet held to a millisecond there. At rest hardly any turn took over 1 ms, and none over 4 ms when 20 nodes died.
It passed the tests on real processes, but it changes how a server shares its time under overload, and had no run on the quiet machine. Try `overload --puts` and `fleet` first.

**Two faults showed after the merge.**

- A shard could be handed to a server that was still gathering its nodes, and puts waited 0.6 s. An owner now waits for its heir to say that it may act. Story: `NoShardIsHandedToAServerThatCouldNotYetOpenIt`.
- With the ledger down, lookups failed if a shard's owner and standby had restarted, though they worked if both stayed dead. A server with no map did not ask the nodes, and one that did said `NO_LEDGER` before they could answer.
  Story: `ALookupSucceedsThoughTheOwnerAndTheStandbyRestartWhileTheLedgerIsDown`.

**Tests that changed.**

| Test | Change |
| --- | --- |
| `ReadsStillStopIfTheOwnerAndTheLedgerDieBeforeANewViewHasSpread` | A known issue, which is gone. It is now `ReadsGoOnIf...`, and expects the read to succeed |
| Three stories of `slow_takeovers.cc` | They took polls as the sign that a load was held up. Any server grants now, so they measure the stall itself, which must exceed a lease |
| `ATombstoneCountsOnlyOnceNodesHaveItsMark` | The witness is slowed once the tombstone has landed. Before then it would hold up the floor's entry, and there would be no tombstone to test |
| `ANodeThatIsForgottenBesideASleeper...` | No tombstone where the floor has passed the holder and the sleeper's keys are known. It also checks that the holder has left the roster |
| `ALeaseCountsFromItsHeartbeatAndARemoveWaitsItOut` | It looks each millisecond, and not at the next event, with the same limits |
| `test_a_damaged_log_costs_no_object` | It also damages the view log's cells and head. Its cases of `logs/list/` now give a node a drive, since only drives are listed there |
| `TheSampleOfVersion1Opens`, `LabelControl` | A shard's mark has no floor or views to check. A new test checks that an old one loses them |

## Where it stands

`rangewell-bench fleet --rate 25000 --seconds 30 --seed N`, on 32 quiet AMD EPYC cores, in turns. It has 600 nodes and 16 meta servers, and six nodes and a server are killed at 15 s. No read was wrong or late.

| Seeds 81, 82 and 83 | Views in each shard (`57717432`) | One view, with no other change but passes over one node's entries |
| --- | --- | --- |
| Reads that failed | 43.6%, 42.7%, 41.3% | 6.5%, 3.9%, 3.2% |
| Puts that failed | 39%, 37%, 36% | 5.5%, 2.8%, 1.9% |
| Failed reads in the two seconds after the kills | 27,225, 27,006, 18,804 | 13, 18, 67 |
| Seconds in which over 1% failed | All 15, until the run ended | 8, 5, 5 |
| The meta servers' most bytes in a second, where 21 to 24 MB is usual | 315, 322, 303 MB | 96, 113, 104 MB |
| The nodes' cores | 15.2, 14.9, 14.7 | 10.7, 10.2, 10.1 |

So the deaths now cost next to nothing, and what was left began with the takeover, 2 s later. Its bytes were lookups, at 30 to 73 MB a second with no more messages, which fits the canvass. And the map was fetched up to 11,000 times in one second.

With the new admission and budgets too, [0.48 to 0.74% of reads fail](where-the-time-goes.md#600-hosts-on-32-cores-with-one-view), nearly all in the takeover.

`wide --seconds 30 --seed 81` ran once with each build. At `9426256b` its 2,000 nodes served after 14.0 s, and none of the survivors' 14,185 reads failed when a third died. Their worst second's p99 was 67 ms, and a meta server took 0.18 of a core, where the target is 0.1.
`f7816245` had not ended after 110 s. `limp` was tried three times with each, but was given only 100 s, which is too little, so it has no figure.

**What has run.** All 5,920 stories passed just before it was merged, and [the seeds](seeds.md) show no loss and no wrong answer. Of 6,200 more, three with lost ledgers failed. 50001462 and 50001765 are needless repairs, and were not traced.
In 50001497 the simulated operator gave its order 45 s into the check's minute, and the pool needed 15 s more. The ledgers and disks of `217af9ec`, `af5ea743` and `63604b1b` open in `test_stored_data.py`, and `stories/ledger/upgrade.cc` upgrades with kept memory.
A live pool of `63604b1b`, with five nodes, disks, kept memory and removes behind an absent node, served 4 s after its upgrade, and all 200 keys were right.

**Next steps.** [The first three](cheap-takeovers.md) have since been taken.

1. Make a takeover cheap. Each heir attaches every node and takes its inventory, even with a whole mirror and a current node.
2. Let an heir answer from its own mirror while it attaches. `Standby::AskNodes` canvasses every node once that mirror is 3 s old, which is a second into the takeover. That was read, and not measured.
3. Send a client what has changed in the map, or have it ask one server.

Heartbeats to only two servers, and the fencing of a server whose large writes are lost, [have since been built](a-quiet-pool.md).

## Runs

One view had no violation in 80,000 new seeds, from 1,000,000. They had 1.3 million removes, 25,242 drills that kill the ledger and a server in the middle of a change, 11,518 rollbacks and 14,549 drills of `recover`.
The checker excuses no wrong answer. Leases lapsed for a moment during `recover` in 123 of those drills, where a poll's lease is 6 s and the new log needs several ticks.

## What failed

Seeds marked † are from an earlier state of the model.

| Form | Variant | What happened | Seed |
| --- | --- | --- | --- |
| One view | Servers order a stranger to drop everything, and the keeper admits it once it says that it is empty | A late heartbeat said "empty" of a node that had been given objects since. `on_roster_since` replaced the order, the flag and a third rule | 19005 † |
| One view | A node takes a put from the owner that it obeys, with a lease or not | The put arrived after the node had been forgotten and emptied, and the object removed | 8500 † |
| One view | A new owner first reads the view log to its end | Needless. A server in the map has read every settled entry, and one that joins reads them all | None in 3,000 † |
| By server | The outage limit counts from the last read of the view log | A dead server's last view stays its latest for ever, so it polled for a shard long gone | `LimitByShard` 2007 |
| By server | One vote for a server's view | Nodes that had moved one shard still voted for it | `VotesByShard` 125 |
| By server | A shard does not inherit views | Reads stopped | `InheritViews` 2506 |
| By server | **With every rule** | Reads stop in 4 of 20,000 runs. In three the ledger dies during a handover, when the old view has dropped the shard and no survivor has the new one. In the fourth it dies during a takeover, which was not traced | 4620 |

The last could probably be mended by polling older views too. That was not built: this form already keeps a lease, an epoch and a tally for each shard, and inherited views in each head, which is most of what was to go.
Its `recover` proves only by leases, and it has no `forget`. `InheritAbsent`, `LaterOwnersOnly` and `ViewsFollowMap` had no counterexample in 4,000 seeds.

Three ideas were dropped on paper. Two named pollers, as now, would let two deaths in an outage stop all reads. A lapse of the lease, in place of stay numbers, would keep a node that was paused in an outage from serving until the ledger is back.
And a floor in each shard would go stale once its three witnesses had left, unless every node got each shard's mark again.

## What the model cannot express

Warm takeovers, misses, prepared puts, relays, clears and disks, which [the other model](metadata-model.md) has under the old views. The two have not been run together.
`recover` takes one instant. The ledger is rolled back only in one drill, with its witnesses in touch. The deltas' cells are not there: a server has the whole state, or fails to read it. Nor are clock drift, or any figure for time or bytes.
