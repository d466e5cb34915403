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

The cost was that a holder which was away, or had crashed, lacked the pin. Restarting a pool's nodes in turn, with disks and no custodian, so ended every pin.

## Mending a holder

An owner now notes each pin that it acknowledges, and inventories list what is left of each. **When a holder differs from what its owner knows, the owner makes the call again.**
That is the client's own call, so the budgets, the one call at a time and the wait for a disk all apply unchanged. A shard repeats 64 calls a second at most.

| Option | Verdict |
| --- | --- |
| The owner remembers only its own calls | It needs no new field, but a pin lasts up to 30 days and an upgrade restarts the servers before the nodes. So it would fail in the commonest case |
| Send a bare order as the item arrives | A node fetches nothing for a shard that it does not serve yet, so a replica from a disk would be pinned there and stay there |
| Write pins to the disks | It changes a stored format, and helps no holder that was only away |
| Give each pin and each end a stamp, and let the later win | It is the complete answer. But each holder must then remember ends too, also in kept memory |
| **The longest pin wins, unless this owner has ended one** | Chosen |

Three stories cover a holder that was away for the pin, one that was away for its end, and crashes of every holder in turn. With the comparison switched off, each failed on all 4 seeds.
On real processes, `test_a_pin_outlives_a_restart_of_the_servers_and_then_of_its_holder_from_disks` fails at `97b29f29`.

**What is left.** If a pin is ended while a holder is away, and the shard changes hands before that returns, the new owner believes the holder. The pin then comes back on all holders, where it used to stay on that one.
That costs memory within the budget, and no object, and ending it again mends it. `ButAnEndedOneStillReturnsIfItsShardChangesHandsWhileAHolderIsAway` shows it.
A tester found on real processes that it also comes back if the other holders evict the object meanwhile, since the note goes with the entry.
A pin is lost if its owner and all its holders crash together. The note is not in the model, which has no pins. Its cost in a takeover among many pinned objects was not measured.

## One owner

Holders and owner each decided whether an object was pinned, which [broke three promises](bugs/pins-had-two-owners.md). The note is now part of the owner's entry, and is mirrored. What is left above needs a takeover without a mirror.

## Keeping it

The policy's `must_stay` would have been one line. But each search would pass over every pinned replica under the lock that reads need. A pinned replica leaves the policy instead, which also keeps it from the disks. At first that made it no spare too, [which was a bug](bugs/ended-pins-left-two-last-copies.md).
A read does nothing new.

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
