# What a tester found after wiping the ledger

| How it showed | Cause | Fix | Story |
| --- | --- | --- | --- |
| A paused node was forgotten, keys were removed, and the ledger was wiped. When the node woke, 89 of 200 came back | Changes leave no tombstones for a forgotten node, so no floor showed that it had missed any | `forget` raises the floor | `NorDoesItAfterTheLedgerIsWiped` |
| That story still failed on one seed in eight | Nodes hang up on a server that has noticed a wipe while another has not. It repaired the log in the 200 ms before they redialled, from the sleeper's mark alone | A repair waits up to 1 s if a node is down | The same |
| Changes were refused for 2.2 hours with every node up | The repair took long-retired views from a sleeper's old mark, and only the sleeper named itself in them | Only the latest lost epoch's marks give views | `ASleepersOldMarkHoldsUpNoChangeAfterAWipe` |
| Every put wrote to etcd from then on, and no command could end that | The nodes that nobody can name are absent for good | `rangewell forget absent` | `ForgettingTheAbsentEndsTheTombstonesThatAWipeCosts` |

[The model](../metadata-model.md) then found four holes in these fixes and those for [a wrong ledger](a-wrong-ledger-took-the-pool.md), none of which a story had shown.

- `forget` raised the floor to the present, which cost innocent sleepers their shards after a wipe. It now goes only to the forgotten nodes' last sync.
- A node that a stray had synced could list before the tombstones were loaded.
- A node that reconnected while its `forget` was being logged was let in without dropping its shard.
- A later repair brought the nameless nodes back, and a forgotten node with them. The head now says from when on they can have been synced (`NorIfItWasForgottenAfterTheWipe`).

**An earlier sleeper.** A node that fell asleep before the forgotten one left was below the raised floor too, and lost its shards after a wipe. Three cures were weighed, and [the last is built](forget-emptied-a-sleeper.md):

| Cure | Why not |
| --- | --- |
| Raise the floor only at the first change after the `forget` | Any put is such a change, so it would help only an idle pool |
| Marks name the forgotten nodes, and the floor stays | A list in every mark, which must follow a node across restarts and disks |
| While an earlier sleeper is away, keep the forgotten node as an absent one | The best of the three. A member must then become absent without its view closing, which the model has checked |

**A node that still had its lease.** A tester forgot a node after 4 s of a pause, removed keys, and woke it. It served 34 to 42 of them until its lease ended. The promises assume that a forgotten process is dead,
but this case is cheap to win: `forget` now waits until the server has not heard the node for a lease. Test: `NorIfItStillHadItsLease`.
