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

**Still open.** The put gives up as before if the shard changes its owner meanwhile, or if sending the replicas again takes over a minute.
