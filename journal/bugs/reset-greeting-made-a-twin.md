# A greeting on a reset connection made one node into two, and shards then gave no miss for good

**How it showed.** In the audit's `chaos_sockets`, 136 of 788 absent keys got no miss, put or remove for all 111 s after the last fault. Every server was ready, and nothing was logged.

**The cause.** A meta server that wakes from a pause accepts the connections in its backlog. One that the node has reset has no peer address, but its pulse can still be read.
The roster took the empty host for the node's. A node's host tells a restart from a clone, so its next run got a second entry, with the same name hash.
A server that enrolled the dead entry last took the other servers' word of the live node for word of the dead one. That was then never silent, and after a cold takeover it might hold any key.

**A wrong guess.** The faults just before it were a drain, a goodbye and a cut, and were suspected first. The pause was 20 s earlier.

**The fix.** A connection without a peer address is closed unread.

**The test.** The audit's `stale_greetings`. Half of its puts failed before.

**Still open, by reading.** A node that really comes from another host after a restart, with the same address and seat, also gets a second entry with the same name hash.
