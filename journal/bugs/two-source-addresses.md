# Removed objects were read again when two servers saw a node at different source addresses

**Found by** a tester of the metadata, a model, who read the cause and then showed it on real processes. One meta server listened on 127.0.0.1 and the other on [::1].
After a plain restart of a server and a node, and a later graceful stop of that server, stored objects were misses, keys had two winners, and removed objects were read again.
It is also what [reset-greeting-made-a-twin.md](reset-greeting-made-a-twin.md) left open.

**Cause.** A new run was taken for the same node only if it had the same address, seat and *host*. The host was the source address of its stream, as one server saw it, and names in logs and feeds
carried another server's view of it. So one server had two entries for the node, and the other had one. The second booked two copies on one node in an entry, struck off the wrong one,
and then believed that a node with a lease lacked a replica which it served.

**Fix.** A node is the address and seat that it states, and nothing else: see [identity.md](../identity.md), which also has what became of the host's old job, and of ledgers that list a node twice.

**Why the simulator missed it.** A host had one address. Hosts can now be on several networks, and are on two in three quarters of the random runs.

**A first attempt at the story** killed the server, and began its puts 3 s after the node's return. It passed without the fix. The puts have to come before the restarted server is handed its shards.

**Tests.** The stories `ServersThatSeeANodeAtDifferentAddressesAgreeOnItsRestart` and `ALedgerThatListsANodeTwiceCostsItNothing` failed before. The tester's script, and its variant with disks, now show no harm.

**Cost.** No format has changed. A server that sees a node's new run come from another source address than it has on record admits it up to a heartbeat later.
