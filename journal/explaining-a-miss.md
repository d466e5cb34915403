# Explaining a miss

## The problem

An engine's hit rate falls, and every miss says "it was never stored, or has been removed or evicted". The cure differs for each cause. An engine must be able to count reasons on its ordinary lookups, with no second trip.

## Options

| Option | Verdict |
| --- | --- |
| Nodes remember what they lost | A miss has no holder to ask, and a dead node cannot say that it died |
| Keep the entries of keys that are gone | Hundreds of bytes each, and they would pass for lost objects in every pass |
| A Bloom filter for each reason | It guesses, and cannot forget an older reason when a key comes and goes again |
| **A table at the owner, from a key's hash to a reason and a second** | Chosen. Every entry leaves through `Catalog::Erase`, so that is the only place that writes it |

Two tables take turns, so the bound needs no list of ages. A hit does not look at them, and a miss costs one hash and two probes.

## Where it would have guessed

- **`StableHash` has 32 bits of the key,** and a shard's keys share 8 of them. By that count, one unknown key in 4,000 would have got another's reason. The table uses a hash of 64 bits that is salted for each process.
- **A shard may leave and come back,** and a key may be put and expire meanwhile. So the table belongs to the tenure. We did not mirror it: a takeover turns reasons into *unknown*, which is true.
- **A replica that an inventory lacks** may have gone for an earlier owner's remove. That is *unknown* unless the replica set has emptied by evictions, or a member is down.
- **A holder whose stream has just broken** is down, and has not failed. A seed caught an evicted key called *node lost* for that.
- **"Never stored" cannot be told from "forgotten",** so there is one word for both.

The simulator holds every miss of every seed against what befell the key's last acknowledged version, or a later one (`tests/sim/check/fate_watch.cc`).

## Tiers

An owner does not know a replica's tier, on purpose: a replica goes to a disk and the pool sees no change. Reporting it would cost a message for each demotion, and be stale. `explain` asks the holders instead, and a stat stays one trip.
