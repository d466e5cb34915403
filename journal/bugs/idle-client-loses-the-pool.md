# An idle client lost the pool when the only meta server that it knew left

**Found by** following up an old lead with a story. A second server joins, the first leaves, and a client that made no call in between never finds the pool again.

**Cause.** A client learned of new servers only from the answers to its calls.

**Fix.** When the members change, a server sends the map to everyone who has asked it for the map. A client asks at least every 50 s, so that it always has a connection.

**Test.** The story `AnIdleClientKeepsThePoolWhenTheOnlyServerThatItKnewLeaves` failed on 8 of 8 seeds before.

**Cost.** An idle client keeps a connection and makes a call every 50 s. Meta servers send a message that nobody asked for, which changes the protocol.
