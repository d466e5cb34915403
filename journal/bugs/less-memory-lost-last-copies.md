# A restart with less memory lost last copies beside an empty disk

**Who found it.** A tester who used the pool as an operator would, a model.

**How it showed.** A full node of 128 MiB with a disk of 256 MiB was restarted with 64 MiB, beside an empty node. 47 of 200 objects were gone, and `status` counted no eviction.

**The cause.** The new process kept the most recently used replicas that fitted, and dropped the rest. It looked neither at its drives nor at which replicas were last copies.

**The fix.** What does not fit is treated as a full node would treat it. Spares leave memory first, last copies go to the drives, and what is lost is counted.

- A node does not know which holder is the keeper once its streams have closed. So any replica whose set names another node counts as a spare. That set may be out of date, so spares are saved too, after the last copies and only to free room.
- The drives are scanned first, so a replica that they have is no longer logged as evicted and then as recovered. That special case is gone.
- A drive's replicas are judged together, by its label. So nothing is saved if any drive has replicas under a label that the old process did not leave.

**Options.** Only the first was built.

| Option | Why not |
| --- | --- |
| Send the overflow through the empty arena, 64 MiB at a time, and then copy the rest | Chosen |
| Copy what fits, and then send the overflow | Old slabs are freed whole, and nearly all have some overflow. The node would need its old and its new memory at once |
| Copy the overflow to a second arena | The new process would be charged for its old size, and be killed under a lowered limit |
| Send it after joining the pool | The inventories would lack those replicas, and removes would miss them |
| Refuse to start | A full cache often cannot be drained, and must still be able to shrink |

**The cost.** The node is away for as long as its drives need for the overflow.

**The tests.** `OverflowTest`, and `test_with_less_memory_the_rest_go_to_its_disk` on real processes. The tester's script now loses none of its 200 objects.

## Still open

Nothing moves to other nodes. Copies are pulled on an owner's order, from a node that is serving, so the node would have to serve from its old slabs beside its new arena, and be drained of only those.
That is a change of protocol, and was not tried. A drain before the restart does the same today.
