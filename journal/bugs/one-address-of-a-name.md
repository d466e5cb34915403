# One dead meta server behind a name kept every new client and node out

**Who found it.** A model. The history does not say in which role.

**How it showed.** A name had three meta servers, as a headless Service does. With the first killed, a new client failed and a new node never joined.

**The cause.** Only a name's first address was dialed.

**The fix.** The addresses race: the next starts when one fails, or after 50 ms, so a host without power costs that and no timeout. A server that hangs still accepts, and can win the race.
So the order is random, with the address that was last connected to at the end, and a new client that has a name dials again after 2 s of silence, then 4 s, and so on.
IPv4 still goes before IPv6, so that `localhost` leads to the same socket as before. A name with one address, and a numeric one, take the old path. A server that listens on a name takes the address that is its own host's.

**The option not taken.** The client could turn a name into a list of numeric servers. Nodes would need the same code, TLS needs the name, and the list would go stale.

**The test.** `tests/cluster/test_host_names.py`, with servers that have stopped, have no power, or hang.

**Short timeouts.** A connect of under 2 s still failed if it happened on the hung server. Now the question is repeated on a new connection after each quarter of the timeout, or 2 s. The first connection stays, since
hanging up that soon would fail a server that is only slow. The same test now also connects with 1.4 s, and fails at `217af9ec`. At first it passed there, once its retries had filled the hung servers' queues.

**Not covered.** The ledger's client tries an etcd name's addresses in turn and not in a race, so list etcd's members one by one.

**Under load.** For 36 s, 12 threads each connected anew through a name with three servers, put an object and read it, while two meta servers and a node were killed and restarted in turn.
All 18,028 rounds succeeded, and every object was right at the end. The slowest connect took 24 ms. That was one run, on three cores.
