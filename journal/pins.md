# Pins and prefetching

## The problem

A flood of puts evicted a system prompt, and nothing could ask for it to stay. A pin must outlast takeovers, repairs, drains and restarts, have a budget, and keep no other tenant's put out.

## Where a pin lives

| Option | Verdict |
| --- | --- |
| In the ledger | A write for each pin, and the ledger has nothing for each object |
| In the put's origin, as expiry is | The first idea. But an origin never changes, and a pin does: it would need a version to merge by in inventories, mirrors and disks, and bytes in every entry |
| **At each holder, as a time on its own clock** | Chosen. The owner passes the call on and keeps nothing, so a takeover cannot lose a pin. Kept memory has the same clock. A copy already asks its source for the object's age, and gets the pin with that |

Three races were left, and each has one rule:

- A copy that has already asked its source would miss a new pin. So the owner does not acknowledge while a copy is being made.
- A holder that was away has no pin, and a drain would count it. So a pinned replica does not vacate until another holder's pin is as long. Its owner passes that on, with 2 s added, since two drifting clocks could otherwise chase each other for ever.
- One holder may refuse after another has agreed. The owner takes that pin back, and lets one call at a time pin a key.

The cost is that a holder which was away, or has crashed, lacks the pin. Spreading pins through inventories would mend that, but would also bring back ones that had been ended.

## Keeping it

The policy's `must_stay` would have been one line. But each search would pass over every pinned replica under the lock that reads need. A pinned replica leaves the policy instead, which also makes it no spare and keeps it from the disks.
A read does nothing new. Pins end lazily, when a put, a pin or a quota next looks.

## The budget

A sum over the pool, as for quotas, is a second old, and a burst of pins would overshoot it. Each node keeps its own limits, which is exact. For a quota, the owner gives each node its share of half of it.
That is coarse when a small quota meets a large pool: no node's share may hold one object.

A budget alone does not keep puts in, since copies must bring their pins, and an object may be as large as a node. So a put that cannot fit beside the pins ends some. The rule looks at that one put's size, and not at whether it found room, or a flood of puts under way would break pins.

## What a tester found

A model that tested the first version from outside found that an end of a pin passed by a holder that was restarting, which then came back with a pin of 30 days. Both calls now wait for such a holder.
It also found calls of 65,536 keys up to 260 ms late, since Python made an exception for each key. They now hand their answers back as a stat does.

Planting bugs showed that the hand-over and the copy's pin covered for each other in every story. Each now has a story that fails without it.

## Prefetching

It is the promotion that reads already cause, with a queue. Letting it overwrite a full disk would give it more room, but a token that may only read could then evict objects. It takes only what costs nothing, and otherwise says *busy*.
