# With another pool's meta server in their list, clients and new nodes went over to it

**How it showed.** [An earlier fix](wrong-ledger.md) left it open that a client which is given servers of two live pools connects to either, and moves to the other while its own servers are down. It then calls every object a miss.
A tester showed that one wrong `--ledger` is enough to make such a pool: the next node to start followed the stray server, and 12 to 18% of new clients got false misses.

**The cause.** A client took any confirmed pool for the successor of one that was silent. A node without a pool followed whoever attached it first.

**The fix.** A client now judges as the nodes do. It follows another pool only if it has never seen the two alive together, and if their ledgers share an address, or else every server that it was given is in that pool.
A new client that finds two live pools refuses to connect, and says why. A new node offers itself to no server until one says that its pool has nodes, or all have answered, or a second has passed.
It then joins the pool with the most nodes, or failing that the most servers, and disowns the other.

**The tests.** Three of the four in `tests/cluster/test_two_pools.py` failed before, and the fourth holds the other side. `ANewNodeIsNotTakenByAStrayServerThatAnswersFirst` failed on all eight seeds before.

**A bug in that fix.** A tester found that a connected client which had once heard the other pool refused `status()` and `drain()` for ever, since those reach the servers just as connecting does.
Now only a client that has no map yet refuses. `test_a_connected_client_still_gives_its_status_once_it_has_heard_another_pool` failed before.

**The cost.** A node starts one round trip later, or up to 1 s if no pool has a node yet and a server is silent. A client connects up to 200 ms later if it was given a silent server that is not in the map.
If a pool begins again in a ledger at wholly new addresses, and a server that a client was given is gone, that client must connect anew. Pulses and maps have new fields. Not measured.

**Not covered.** A client or node that starts while it hears only the other pool joins that one. It has nothing to tell the two apart by.
A client now [stops once it has heard both](client-joined-the-wrong-pool.md).
A node does not: in a retest on real processes, one joined the smaller pool while the other's server was paused, and was still in it 8 s after that had resumed.
Test, expected to fail: `test_a_new_node_ends_up_in_the_larger_pool_though_it_hears_that_late`.
