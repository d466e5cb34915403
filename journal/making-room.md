# One way to make room

## The problem

Puts, copies, fetches, relays and shrinks each counted room their own way, in pages. The allocator works in slabs, and a slab serves one audience. Only puts went on until the allocation had succeeded.
A tester found [four bugs of that kind](bugs/no-room-beside-plenty.md), and [five in shrinks](bugs/shrinks-lost-objects-beside-room.md).

## The rule

`RoomMaker::MakeRoom` tries the allocation, empties a slab, checks once that the claim can succeed, and gives one thing up, until the allocation succeeds. A caller supplies only what it may give up. A shrink's allocation is the cutting of an empty slab.

`Arena::PagesWithinReach` is the check. It is told what would stay in each slab, and works out what a namespace could then be given.

| Caller | What stays, for its check |
| --- | --- |
| A put | Views, and pins unless it could not fit beside those alone. It is checked as it begins if it is larger than the free memory, and otherwise once an allocation has failed |
| A relay, a fetch | Pins and views. A fetch also counts the pages that drives have, though not their slabs |
| A copy | All but the spares that it has offered |
| A shrink | Pins and views, in slabs of the length that it will end with |

## How a copy knows before it sheds

| Option | Verdict |
| --- | --- |
| Report only the room that any namespace could surely reach | Exact for the owner, and with no state. But it hides a slab for each audience: 23 GB of a node of 200 GB with 90 tenants, for which shrinks would drop objects |
| Count old spares by slab | The policy counts them lazily, by age, and knows no slabs |
| Shed until it fits, and fail at the end | It sheds every old spare for a copy that never fits |
| **Offer until the offers would be enough, and withdraw them if they never are** | Chosen. An offer costs nothing until its keeper answers, and answers come on the same thread |

A copy that cannot reach its room has that much left out of the node's reports for 5 s, or its owner would order it for ever. Meanwhile another namespace's copy is refused though its own slab has room. That is less than a slab for each audience.

After 65,536 offers a copy awaits their answers unchecked, since it runs on the thread that sends heartbeats.

## Slabs after a shrink

Slabs kept their first length, so a node of 4 GiB that was shrunk to 256 MiB was one slab. Another namespace's first byte then cost everything.

| Option | Verdict |
| --- | --- |
| Refuse a size below four slabs | Two lines, but resizes that worked would fail |
| Cut every slab short, and then remove some | It copies what will leave anyway |
| **The first slabs that are emptied are cut short, until they come to the new size. The rest are emptied into them** | Chosen. It also needs less free memory at the end, since a long slab is never the last |

Each long slab must now be emptied, where any could stay before. So one that has a view stays long, pages are copied from under readers, who are not cut off, and a relay that is in the way is ended.

## The allowance

It shrank with the arena, and the next put evicted the excess. It now shrinks only as far as the records leave it free, so a resize that is given up halfway is safe too. The shrink is over once it has followed, by a loan or by moves.

The first version of all this had two bugs of its own, which a tester found within half an hour. Both came from leaving loans and records out of the one way.

| The bug | The rule now | The test |
| --- | --- | --- |
| A put of 20 MiB ended 4 pins on a node of 128 MiB with 48 pinned, since half of it was lent for small objects' records | Lent slabs count as within reach. A put has loans repaid before it looks at pins | `AndNeverForMemoryThatIsOnlyLent` |
| For another namespace's attributes, a shrink dropped 262 of 300 large objects, and ended nearly empty | For the allowance it chooses its victims as a put does, and counts their records | `LargeObjectsDoNotPayForAnotherNamespacesAttributes` |

## When "no room" counts

The owners answer by their last figures of each node, which may be 4 s old.

| Option | Verdict |
| --- | --- |
| A heartbeat when a node is resized | Built, since otherwise the shrink sheds first. It does nothing for a clear or an expiry just before |
| The owner waits for heartbeats from after the resize's first call | Written, and dropped. An owner cannot tell one resize from the next. With a short gap as the sign, 16 servers would each have waited again for every batch |
| **The shrinking node drops nothing unless its passes began 5 s after the shrink did** | Chosen. It needs no state at the owners, and old clients get it too |

## What it costs

- A shrink that has to drop takes 5 s longer, and goes through its replicas once more.
- A node that holds more than seven eighths of its new size takes no put until the shrink is over. It used to take them while it had free pages, and so might never end. If it is one of only two nodes, such puts are *busy*.
- A shrink to under half of a node of up to 4 GiB copies all that stays once.
- A put on a full node makes no further call. None of this was timed on a quiet machine.
