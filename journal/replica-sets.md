# Telling a failure from an eviction, after every meta server has forgotten

**The problem.** Two clean restarts of meta servers destroyed 5-20% of a full, idle pool. A full pool sheds spare replicas, so most of its objects have one copy. Only an owner's memory, and its
mirror, knew that this was intended. A new owner with neither saw one replica where the put had asked for two, and rebuilt the other. Each such repair evicted somebody's last copy.

The class is wider than the report. Every place that concluded "a node failed" from "a replica is missing" had the same fault, and [the checkers](needless-repairs.md) found two more of them at once.

## The options

None of the first two was built.

| Option | Why not, or why |
| --- | --- |
| Rewrite the ledger's record at each shed | A put is already two writes, and this adds a third. The ledger is the first limit on a pool's put rate |
| Repair only into free memory | It can destroy nothing, but a full pool never has free memory, so real failures would go unrepaired |
| **The holders keep the set** | Chosen. It costs one message to the surviving holder, and no write |

A *replica set* names node incarnations. The record has it as the put made it, and each later change is told to the holders, which show it to the next owner in their inventories. A member that lacks its replica has evicted it if
it is still the same incarnation and reports no failure. A member that has restarted, stays silent or reports damage has lost it. Only that starts a repair.

A commit that named false holders used to start repairs too. A put whose holders do not all publish is now aborted.

## What we got wrong first

The simulator found each of these in our first version.

- **A replica can leave a node for other reasons than eviction or damage.** An owner that died halfway through a remove left a live object with a replica dropped, and the next owner took that for an eviction. A node now keeps a tombstone for every departure that was not its own eviction.
- **Silence is evidence only once a node has had time to speak.** We gave nodes 4 s to reach a new owner. A dial made just before the server is back takes 3 s to fail, and the link then rests for 2 s (seeds 13442 and 17254). It is now 6 s.
- **An aborted put may already have a record,** which has to be erased.
- **A repair's copy can be evicted before it has joined the set** (seed 15056). The dead member then stayed in the set, and was repaired twice.

## What an independent attack found

A network blink of 1.5 s at one meta server still destroyed objects, in 32 of 40 seeds and on real processes. A closed stream gave its node only 1.5 s, and a stream that was open but silent counted as being in touch.
Now every node gets the 6 s that reconnecting may take, and a server is in touch only while pulses keep coming. **That has a price: a repair now begins 6 to 9 s after a kill, where it began after 1.5 to 6.5.**

Seed 1366 later showed that a new owner waited a second before it noted the evictions that inventories showed, and a node that died meanwhile took the news along. It now waits 50 ms. Seed 120822 was the checker's
fault: the map named an owner that had already given the shard up, so nobody could have heard of the shed.

One case remains by choice. A node that its owner alone cannot reach for over 6 s counts as failed, and on a full pool its repairs evict.

## Spares hold a lease

A spare is a replica that its node may shed because another node keeps the object. The mark used to stand until the owner withdrew it, so it outlived its keeper whenever the owner could not reach the node, and for 12 s on a node that woke from a pause.
A waking node handles a waiting write before any timer, so no timer could fix that.

Now the right to shed is a lease of at most 3 s, which the node tests at the moment of shedding. Each pulse of the owner renews it, less the longest silence of any node that it still trusts. So one silent node stops all
shedding for that owner's shards within 3 s, until its spares have been unmarked. We weighed a lease for each keeper, which would be more precise, but needs a list of keepers in every pulse. The checker's allowance went from 7 s, and any time after a pause, to 3.5 s whatever else fails.

## The figures

Restarting all meta servers, two in a row, killing two and pausing two each lost 0 of about 938 objects in a full pool. `tests/sim/stories/repairs.cc` has the stories, and they fail on `1739568`.
