# A drain evicted from a namespace that was within its quota

**How it showed.** On crowded cores, [3% of short drains](../bare-debian.md#a-drain-evicts-under-a-quota) cost a namespace at 95% of its quota its oldest objects.

**Causes.** There were two. The server added up each node's latest report, so a replica counted twice if the report of its arrival overtook that of its leaving.
And a node counted again as soon as its drain was cancelled, though an owner's word that it had been replaced could still be on its way.

Four stories in `AtItsQuota` each slow one link:

| What is late | Seeds that evicted, of 8 |
| --- | --- |
| A node's heartbeat that says it drains, which was the tester's guess | 8 |
| The report of a member that was replaced | 7 |
| The report of a remove that made room for a put. This needs no surplus copy | 5 |
| An owner's word to a node whose drain is cancelled | 8 |

| Option | Verdict |
| --- | --- |
| A successor also waits for a draining member | Not built. It is one more head start, and changes every drain |
| A member answers its owner only once its report is acknowledged | Not built. It leaves the remove and the put |
| An excess must last for some time | Not built. No time is sure, and a flood would be over by that time's puts |
| **A census confirms the sum** | Below |

**Fix.** The server asks every holder again. Of its last report, only what it has not lost by the time it answers counts. All of that was held when the question left, so no delay of a report can inflate the sum.
The question is a `Trim` of nothing with an id, which later reports repeat. A node that does not answer holds up the next census for 100 ms, once.
After a cancelled drain, a node counts nothing until every owner has synced it again.

**The price.** A census is a message to every holder, and an eviction comes one or two of the slowest holder's round trips later. An excess of up to a 128th of the quota gets four censuses a second.
Nodes now report at half the step, so that the two together stay within the promised 64th. This was not measured on a large pool.

`bench/scaling/quotas.py` with its quota, three runs each in turns, on four busy cores:

| Objects | Most held over the quota, before | After | Servers' µs a put, before | After |
| --- | --- | --- | --- | --- |
| 2 KB | 1.004 to 1.008 | 1.007 to 1.012 | 122 to 134 | 121 to 171 |
| 100 KB | 1.001 to 1.003 | 1.000 to 1.029 | 360 to 472 | 369 to 436 |
| 2 MB | 0.995 to 1.033 | 0.994 to 1.020 | 2,162 to 3,586 | 2,336 to 2,575 |

The tester's script, on two cores beside the simulator, evicted in 2 of 175 drains before and 0 of 174 after. On quieter cores neither build did, in about 185. So the stories are the evidence.

**What it rests on.** No two nodes may count one place in a replica set at the same moment. By reading, they still can: `TellHolders` does not remember that a successor is waiting,
so a second change to the set tells it early. That takes a replaced member that the enforcing server still counts, such as one that only its owner cannot reach.
