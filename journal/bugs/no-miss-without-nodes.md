# With no node up at all, an object never becomes a miss

**How it shows.** Kill a pool's only node. Its objects are *unavailable* until some node is up, and a miss a lease after that at the latest. It is the price of
[the fix for false misses](deaf-owner-says-miss.md). `test_an_object_becomes_a_miss_when_every_node_is_dead` is expected to fail.

**Why it stays open.** A miss needs evidence that the holders are gone, and not merely that this server hears nobody. There are three candidates, and none is evidence.

| Evidence | The same is seen when |
| --- | --- |
| Silence | The switch between the meta servers and the nodes fails. That was the bug that made 40 of 40 healthy objects misses |
| The node's stream was closed in good order, and its address has refused connections ever since | A proxy in front of a live node dies |
| The reader is refused there too | The same, since readers use that address |

We tried the last two on real processes, with one node whose traffic went through a proxy both ways. In one run the node and the proxy were killed, and in the other only the proxy.
In both the meta server logged "the peer closed the connection", and the address refused connections 16 s later. In the second, the object was read back once the proxy had been restarted.
So any rule that says *miss* in the first run says it of a healthy object in the second.

A node that is heard changes that, since it shows that the server is not cut off from all of them. And until there is one, no put could follow the miss.
