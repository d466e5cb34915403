# Repairs went to a node that had stopped answering at its address

**How it showed.** A tester renewed a running node's certificate with one for another host. Repairs still went there, and after two crashes 14 or 15 of 90 reads were denied.

**The cause.** A meta server checked each run of a node only until it had answered once.

**The fix.** It checks again every 2 s, or in a pool of over 100 nodes 50 times a second in all. Copies stop at the first check that fails. Puts stop at the fifth in a row, and the node then says why.

**The test.** `NoRepairGoesToANodeThatHasStoppedAnsweringAtItsAddress` failed on all eight seeds before. The tester's script now shows no harm.

**The cost.** Up to 50 new connections a second from each meta server. Not measured.

**Not covered.** The replicas that such a node already has still count, so no others are made in their place. They are not lost, and can be read again once it is mended.
