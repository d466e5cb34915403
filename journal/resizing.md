# Resizing a node

## The problem

The memory is borrowed from serving hosts, which will want it back. The only way was a restart with less `--memory`, which [moves nothing](bugs/less-memory-lost-last-copies.md) to other nodes.

## Moving replicas

| Option | Verdict |
| --- | --- |
| Drain until it fits, and cancel | The least code. But a draining node takes no puts, a pool with two domains refuses it, it moves the most recently used first and not last copies, and a caller that dies leaves the node draining |
| A flag on each copy, which the reconciler treats as draining | Six places ask whether a node stays, and the flag would have to outlast takeovers |
| **The caller drives it, one replica at a time** | Chosen. No server keeps anything between two steps, so there is nothing to lose in a takeover or to clean up after Ctrl-C |

A move is a repair's copy and then a drain's vacating, with its roll call. In between, the object has a surplus copy, as after a cancelled drain.
A draining node tells no spare that it will keep the object, and a shrinking one does. So the owner first has one of the holders that stay cease to be a spare.

An owner says "no room" only when it has every node's inventory. Otherwise a takeover would look like a full pool, and the resize would evict.

The simulator's seeds found one mistake. A node took a shed for a move if it was named enough other holders, though two of those shared a failure domain. The object then lacked a replica that nobody had recorded as evicted.
A story found another: with a drive, the last step evicted what was still waiting to be saved.

A test with puts found a third. A node that has just given a slab back is full, while the owners still see its former size and take it for the emptiest. So they sent it puts, for which it evicted last copies, though the resize itself dropped nothing.
It now refuses such puts until the owners must have heard, and the moves leave an eighth free. Refusing them as they begin was not enough, since with a secret the free pages may be other namespaces'.

Longer runs of seeds found two more, each once in about 2,000:

- The leaver's place in the replica set passed to the new holder only after it had gone. If that holder had just begun to drain, it was not admitted, and the object stayed a replica short. The place now passes first, and a leaver that is vacating cannot get it back.
- A move's copy became a spare, and was shed for the next move's copy before its own leaver had vacated. In a nearly full pool, two moves could have done that to each other for ever. An object that is being moved now gets no new spare.

A reviewer found that moves barred the leaver's own domain, which was only a lazy way to bar the leaver. With all nodes on one host, a resize dropped 34 objects beside a node that had room.

An independent tester, a model, later found two ways to lose last copies beside nodes that had room. Each has a story in `Resizing` that failed first.

| The loss | Cause | The rule now |
| --- | --- | --- |
| A view held a resize up, and 79 to 97 objects that were put meanwhile were evicted in 10 s, from a pool that was 11% full | The pass that evicts was the last, and went on for as long as the resize waited | A resize evicts only a replica that it has named for moving. At any other it begins its passes again |
| The other nodes were paused for 6 s, and 294 last copies went | "No room" counted only the nodes that answered | A silent node's last report of room counts for a minute, which is what a restart is allowed |

The tester's script then still lost 38, to puts: the node stopped refusing them 5 s after its last step, and the moves now waited for longer. The caller therefore steps once a second while it waits.

Refusing puts throughout would have ended the first too, but a view can hold a resize up for an hour. Beginning again after each idle step leaves the puts that land between the last move and the next eviction.
The price of the second is that a resize in a full pool waits up to a minute for a node with room that has just died.

## Giving memory back

Slabs could already be short, and be emptied into each other for another namespace. So a resize sets the length of an empty slab, to 0 if need be, and needs no new state. The size is exact to a block.
Growth needs address space that was reserved at the start, since pages are numbered in one range. That is eight times the first size. The allocator looks only at slabs that have ever had pages, so the reserve costs a put nothing.

## Open

- A step copies up to one slab on an I/O thread while puts wait, as passing a slab to another namespace does. In one run, with three nodes of 1 GiB and the clients on three cores of a very busy machine, a shrink to 200 MiB moved 424 replicas of 1 MiB in 1.5 s. Reads' p99 was 13 ms meanwhile, and 0.7 ms before. None failed. No quiet machine has timed it.
- The size does not outlast a restart.

[One way to make room](making-room.md) has what changed later: the slabs' lengths, the allowance, and the room of a node that is shrinking.
