# With no node up at all, an object never became a miss

**How it showed.** Kill a pool's only node. Its objects were *unavailable* until some node was up. It was the price of [the fix for false misses](deaf-owner-says-miss.md).

**Cause.** A miss needs evidence that the holders are gone, and not merely that this server hears nobody. An owner has none.

**Fix.** The reader has. Once no server has heard any of an object's holders for a lease, the owner lists them, and the reader tries each. If every address refuses the
connection, that is a miss. The owner keeps the record, and lets no put replace it.

**Tests.** `test_an_object_becomes_a_miss_when_every_node_is_dead` was an expected failure, and `AnObjectIsAMissOnceEveryNodeHasStopped` fails on all 8 seeds without the fix.
`AnObjectIsNoMissWhileOneHolderDoesNotRefuseTheReader` fails if silence is taken for a refusal.

**Cost.** We first rejected this, after a trial with a node behind a proxy: with only the proxy killed, its address refused connections just as a dead node's does. So such a node's objects are now misses
until it can be reached again. It has been silent for a lease, though, and they were misses already if any other node was up. A lookup of such an object waits up to 250 ms for holders that are silent.

## What cannot be fixed

`test_an_object_becomes_a_miss_when_every_node_is_silent` is expected to fail. Take two runs: in one all the nodes lose power, and in the other the switch in front of them fails.
The meta servers, the ledger and the reader receive exactly the same in both, so any rule gives both the same answer. In the second every object is sound, and we promise no miss
while an owner hears no node. So the answer is *unavailable* in both. The same holds for an owner that took over after the last node had gone, and has no address for a reader to try.
