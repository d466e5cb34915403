# Most of a failed drive's replicas are never rebuilt after a takeover

**Who found it.** Two testers, both models. One saw replica sets shrink after a drain or a held drive. A later one showed that the repairs never come.

**How it showed.** A drive with thousands of replicas fails, and its objects' shards change hands before those are rebuilt. All but 1,024 stay at one replica, and `under_replicated` is 0. One more crash loses them.

**The cause.** A new owner takes a replica that an inventory lacks for evicted, unless the node names it as failed. A node names only its last 1,024 damaged replicas, and as many dropped ones.
A drain's drops overflow that list too, which matters because other holders' disks go on naming the drained node.

**The fix.** A node notes the latest epoch in which a failure that it has forgotten was put. It reports that as `emptied_in`, which already meant that nothing missing from before then is an eviction.
What a draining node drops counts as damaged. The report goes at once, so it comes before the end of any inventory.

**The price.** After such a loss, that node's evictions of older objects are repaired if they fall into a takeover. A server of `217af9ec` heeds the report only when a node attaches.

**The tests.** The three stories in `shrinking_sets.cc`. Before the fix, each rebuilt exactly 1,024 of 1,156 replicas. The later tester's script now rebuilds all 6,209 of its drive's, and the earlier one's two show no harm.

| Tried or weighed | Outcome |
| --- | --- |
| Report it only on attaching, and let the owner note losses that come during an inventory | `AreAllMadeGoodIfTheyComeJustBeforeAnInventory` failed. Seconds can pass between attaching and the shard's opening |
| Do the same when the list of drops overflows | Rejected on paper: ordinary removes fill it all the time |
| Name every failure | Rejected on paper: a drive can have millions, and the names would never be freed |

## What is left

A disk's old set can still name a holder that was replaced, came back, and evicted its surplus copy. The set then shrinks until the replacement shows its inventory, and stays so if that node has died. No story has this case.
