# Quotas and disks

## The problem

A quota counts memory. Drains, repairs and reads all [bring objects from disks into memory](bugs/copies-counted-against-a-quota.md), and the quota then evicted as if they had been put.
After a crash nobody knows which tier the lost replica was in.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Copies and promotions never count | A tenant could fill the pool's memory by reading its disks |
| A copy goes to the tier of its source | The lost replica's tier may differ, and the target may have no drive. It also needs a second way to write a drive |
| A copy waits for room in the quota | Only one meta server knows that room. A namespace at its quota could never be drained or repaired |
| A quota saves its victims | A flood would overwrite other tenants' objects, which a quota is meant to prevent |
| **They count, and yield first** | Below |

## Yielding

A replica in memory yields if a drive has it too, or if it is a copy in a pool with disks. The first kind leaves memory. The second is *waived*: it ceases to count, and is saved to free room and then leaves memory.
So what counts and cannot yield grows only by puts, and only they, or a lower quota, cost an object.

That must hold across nodes. A report says whether the node's next victim yields, and such a node is trimmed before any other.
The order then says to lose nothing, since the excess may be another node's copies. Kept memory records which replicas are copies or waived, or a restart would count them again.

The three new fields of the protocol, and the one of kept memory, are safe when absent. Under an older meta server a node still yields first, but another node may evict meanwhile.

## One rule

Yielding alone only [put the loss off](bugs/one-put-after-a-drain-evicts-all.md), and missed two ways in which a replica begins to count. The rule is now that **a quota evicts only for a put, and then no more than that adds, or when it is lowered.**
So all that begins to count without a put yields, and what has yielded is no put's victim. These were rejected on paper:

| Option | Verdict |
| --- | --- |
| The server that adds up keeps a debt of bytes put, and evicts no more | It would remove the charges. But a takeover forgets the debt, and an excess from any other cause would stay for ever |
| An evicted waived copy passes its waiver on | It keeps the order of use, but the namespace never returns to its quota, even in a full pool |
| Each put also evicts its size in waived copies | It returns to the quota, but a drain then costs objects after all |

## Whose excess

At first replicas yielded to any excess. So each put waived a copy, and [every drain added to the namespace's memory](bugs/quotas-loosened-by-holds-and-disks.md). A put also sent an object in use back to its disk, while unread ones stayed.

Each report now says what puts have added, less what has left. The server keeps the sum, between 0 and the excess. While the excess is larger, replicas yield as before. The rest evicts in the order of use, but only while the pool has no disk and the namespace no waived replica.
This is the debt that was rejected above, but beside the charges and not in their place. A takeover or a lost report forgets it, and that only makes something yield.

A node also saves a waived copy once a drive has room, as `AWaivedCopyLeavesMemoryOnceADriveHasRoom` shows.

We first used the sum in every pool, let an object in use keep its memory, and had a waived copy count again when its quota had room. That [cost objects](bugs/tighter-quotas-evicted.md), and was undone.

## The price

- A namespace at its quota gets little from promotions: what is promoted is the first to leave.
- A waived copy that no drive has room for stays in memory, so the namespace holds more than its quota. It goes when the node needs room, or the quota is lowered. Meanwhile puts evict newer objects, as they would if it were on a disk.
  With no room in the quota or on a drive, a copy must evict, exceed the quota, or not be made. The last would leave such a node undrainable, and its objects unrepaired, beside free memory.
- About 60 bytes of heap for each replica that can yield, and as much again for a copy.
