# A repair that nearly filled a node was tried for ever

**Found by** seeds 1101030 and 1101408 of `cf6c2b8`: long after the last fault, an object was still a replica short.

**Cause.** A large object takes whole blocks. The owner and the repairer compared its size in bytes with the node's room, so they chose that node and shed no spare.
The store compared whole blocks, and refused. With 34,560 bytes of room, an object of 32,893 needed 36,864. If no other node had room, this went on twice a second until a put changed the figure.

Our first guess was that a failure had been taken for an eviction again. The replica set was right throughout.

**Fix.** The store rounds the room as it rounds the object, so less than one block may come from the relays' reserve. No check changed.
Test: `StoreTest.ARepairFitsInTheRoomThatWasReported`.
