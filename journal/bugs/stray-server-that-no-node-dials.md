# A meta server with an old ledger, which no node dialed, told clients "miss"

**How it showed.** A tester gave a new server an earlier pool's ledger, and added it to the clients' list. Some new clients missed every object, and a connected one moved to it for good
when the real servers were down for 4 s. With a backup of the pool's own ledger its map had a later version, and every new client took that.

**The cause.** [Nodes disown a server with the wrong ledger](wrong-ledger.md), but only one that they know of. Any other was believed.

**The fix.** A server is *unproven* until a node has come to it for its pool. Till then it never says "miss", is not ready, and marks the maps that it sends. A client uses such a map only until it has
another, whatever the versions, and waits up to 200 ms for another when it connects.

**The test.** `AStrayServerThatNoNodeDialsMisleadsNoClient` failed on all eight seeds before. The tester's script now shows no harm, with either ledger.

**The cost.** If no node has been up since the meta servers started, a read or remove of an absent key waits out its timeout and fails, where it was a miss. Maps come with a new field.

**Not covered.** A stray server that has nodes of its own is [a second live pool](two-pools-in-one-list.md).
