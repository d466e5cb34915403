# A node that returned cost a namespace its oldest objects

**How it showed.** The audit's `quota_faults` paused a node until its replicas were rebuilt. When it woke, the namespace was over its quota: 7 of 48 objects went, while 24 kept three copies.
The stories `AtItsQuota` then showed the same, on 8 seeds of 8 each, after a late restart with kept memory, a cut from one meta server, and a cancelled drain.

**Cause.** A node counted every replica in its memory, and began to count as soon as it had its leases. A lease lasts 10 s, and repairs begin sooner.

| Option | Verdict |
| --- | --- |
| Owners drop surplus copies first | Not built. A repair that lands after the return would still count until its drop. A drop also needs a roll call, and throws away a sound copy |
| Owners report their surplus to the server that adds up | Not built. The two kinds of report would race, and it needs a new message between servers |
| **A replica counts only on a node that its replica set names** | Nodes have the set already, and it is never longer than the put asked for. A repaired copy counts only once it has taken a member's place |

That needs a member to stop counting before another holder starts:

- A node counts only while every owner has synced it in the last 3 s, under its present attachment.
- An owner tells a node that it was replaced as it takes that item of its inventory. The next review would come after the lease.
- A surplus holder takes a silent member's place only after the grace that a repair would give. It used to do so at once, even during a takeover's inventories.
- A member that is up is told before its successor, and reports at once. A draining node stops counting with the heartbeat that says so.

The last of these orders messages on different connections, so it is a head start and no proof. It [was not enough](sum-of-different-moments.md). Relays of hot objects are kept apart, and never counted.

**The price.** Surplus copies are spares, and stay until their node needs room or the quota reaches their objects. So a namespace can hold more memory than its quota, by what returning nodes had.
