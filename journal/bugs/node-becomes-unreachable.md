# Repairs went to a node that had stopped answering at its address

**How it showed.** A tester renewed a running node's certificate with one for another host. Repairs still went there, and after two crashes 14 or 15 of 90 reads were denied.

**The cause.** A meta server checked each run of a node only until it had answered once.

**The fix.** It checks again every 2 s, or in a pool of over 100 nodes 50 times a second in all. Copies stop at the first check that fails. Puts stop at the fifth in a row, and the node then says why.

**The test.** `NoRepairGoesToANodeThatHasStoppedAnsweringAtItsAddress` failed on all eight seeds before. The tester's script now shows no harm.

**The cost.** Up to 50 new connections a second from each meta server. Not measured.

## Its replicas still counted

That fix left the replicas that such a node already had. None was made in their place, so the other holder's crash left the object unreadable. The other
holder's replica could also stay a spare, and be shed.

**The fix.** From the fifth missed check on, the node is treated as a draining one is (`NodeInfo::stays`), but drops nothing: its replicas are made good, keep
no spare, and show in `under_replicated`. A miss now counts only if another node has answered since the last, also for a node that has never answered.
Otherwise a new meta server that could open no connection would have blamed every node, and begun repairs as they answered one by one.

**The tests.** `ReplicasOnANodeThatHasStoppedAnsweringAtItsAddressAreMadeGood` and `NoSpareReliesOnANodeThatHasStoppedAnsweringAtItsAddress` failed on all eight
seeds before. `ANewMetaServerThatCanOpenNoConnectionRepairsNothing` fails without the second part.
Another tester's script, with a firewall rule on one node's port, had left 50 of 100 objects unreadable, or 35 after a crash. It now leaves none.

**The cost.** A node that only one meta server cannot dial has that server's share of its replicas copied. Not measured.

**What remains.** Copies are pulled, so an object whose only replica is on such a node is *unavailable* until the node is mended.
