# A put whose replicas were evicted during its commit failed in a healthy pool

**Found by** the simulator, at seed 40000197 of `d751cb55`, and by `test_the_objects_of_a_put_many_do_not_refuse_each_other_on_tiny_nodes` under TSan. The error said "put it again".

**Cause.** After a commit of over 50 ms the owner asks the holders again. If one had evicted its replica, the writer was told to make it good. But once all had, the owner erased the entry.
The writer then found an empty key, which a remove would also leave, and gave up. The same happened to a complete put whose answer came too late for its writer.

**Fix.** There are three parts.

- The entry of an unfinished put stays for a minute without replicas, so the writer can make it good. A remove, a clear or another put ends it as before.
- A put that is being made good waits for room. It can no longer end as *busy*, and the put that evicted it often still holds the memory.
- The owner remembers the last 256 versions in each shard that were complete and soon evicted, and tells a writer that asks.

| Other option | Why not |
| --- | --- |
| Take an eviction for a confirmation | The replicas may never have been readable together, which the simulator demands of promise 1 |
| Nodes spare a replica until its put is answered | A node learns of that only by one more message for each replica of every put |
| Abort, and start again with a new version | The standby may have given readers the old version |

**Tests.** Of the stories `EvictedPut.*`, three failed on all 8 seeds before, each with "put it again". `DoesNotUndoARemoveOrAClear` guards the new path. The test on tiny nodes is strict again.

## When the shard changes hands

The put still gave up after a handover, since only the owner had the entry. Six of [the closing run's](../seeds.md#the-closing-run) 14 failures were this, each with a handover within 0.8 s of the commit.

The entry now says that its writer will be back. The mirror keeps such an entry without any node, with its origin and size, and the writer is answered only once the standby has it.
The next owner goes on in the usual way. That is safe because a remove, a clear and another put already reach the mirror before they return, and a cold owner has no entries.
The model has no puts that are made good, so this was not tried there. It costs nothing for a put that completes at once, and `Entry` did not grow.

| Other option | Why not |
| --- | --- |
| A handover waits for such puts | It does nothing for a crash, and a pool that keeps evicting always has one |
| The writer commits the same version afresh | It needs the same evidence, and its `ttl` would start again |
| Nodes spare a replica until it is confirmed | Every put has that round now, so this has become possible. But it changes eviction, and helps no put that a failure left incomplete |

The three stories `IsMadeGoodThough...` failed on all 8 seeds before. `DoesNotUndoARemoveOrAClearUnderEitherOwner` guards the new path.

## What is left

The put gives up if the owner fails before it has told its standby, or both fail, or sending the replicas again takes over a minute. So does a complete put whose answer is lost, if it is evicted and the shard then changes hands.
