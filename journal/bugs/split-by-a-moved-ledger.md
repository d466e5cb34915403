# A slip while a SQLite ledger was moved split the pool, or emptied it

**How it showed.** A tester of `7113815` found three cases.

1. One of two servers kept the old file. Both served, under one pool id, for as long as their revisions stayed level. A put that one acknowledged was a miss at the other.
2. After a correct move, the only server was started once with its former setting. The nodes dropped every object.
3. A server on an out-of-date copy said *miss*, and acknowledged removes, until its next poll.

**The cause.** Nothing but the revision told a ledger from its copy, and beats move that on in both. A node also counted every address that its ledger had ever had
as its own, so a new pool in the old file passed for a wipe. And a node's first pulse proved a server's ledger, even if that pulse showed it to be behind.

**The fix.** The map says where its ledger is. A server that finds it elsewhere, with nobody beating, gives it a new *site*, and records the revision at which it left the old
one (`meta/moves.h`). A node follows only if no server has served beyond that, and then forgets the old addresses. Revisions count only within a site, so neither
file is spoiled by a new pool once both have sites. If the nodes are divided, a server needs most of them. A server says no *miss* until its ledger has reached the revision that its first node had heard of.

The documented cure, to copy the old file again, destroyed the only good ledger if the nodes had already followed. It now says which file to keep.

**The tests.** The stories in `moved_ledgers.cc`. Four failed before, on some seeds or all. The two others hold what must not break: a node that sleeps through
two moves, and two names for one ledger. The tester's scripts now show no harm, and in the first case one server lets no client connect.

**The cost.** The map and the pulses have new fields, and older nodes do not know them, so upgrade the nodes before a move. A move takes up to 3 s longer. So does a restart of all servers whose `--ledger`
shares no address with the last one, and such a server joins living ones 1 s later. A backup from before a move, restored without `rangewell init --replace`, is refused, where it used to begin a new pool.
A node that slept through a move, and first hears a server on the old file, may stay with it until it is restarted.

**Not covered.** A copy at the same path on another host is still told apart by its revision alone.

## The same with etcd

**How it showed.** A second tester broke that fix twice. After all three members had been replaced one by one, which is no move, an empty etcd at the former addresses still passed for a wipe: 60 of 60
objects were dropped. And a copy that kept one of three addresses counted as the same ledger, so both served.

**The fix.** A node keeps only the addresses that the pool's present servers name, and a server names only the members that it believes. The map also has etcd's cluster id. Another cluster is a move, unless
its addresses are all the same.

**The tests.** `AnEmptyLedgerWhereAllTheMembersOnceWereIsNoWipe`, and the last four seeds of `ServersThatStartTogetherOnBothFilesDoNotSplitThePool`, failed before.

**The cost.** After a wipe, a server whose addresses no member of the old pool shared any more is refused, until the nodes are restarted.

## A member that is down, and a node that has just started

**How it showed.** A third tester broke both fixes. With two of three etcd members replaced and the third down, servers that started with their former `ledger` still passed for a wipe: 60 of 60 objects were dropped.
And after a correct move, a server came back on the old file together with an empty node. If that node dialed first, new clients got *miss* for intact objects until the others arrived, and the node stayed with the old file for good.

**The cause.** A server named every member that it had not shunned, so also one that it had never heard. And a node with no pool takes any ledger, yet its word proved one.

**The fix.** A server names only the members that have answered for its cluster. Nodes with no pool prove a ledger, and are attached, only once the server has run for 3 s, in which all the others have dialed it. A pool that has never had a node does not wait.

**The tests.** `AMemberThatHasNeverAnsweredIsNotVouchedFor` and six of the eight seeds of `ANodeThatHasJustStartedDoesNotReviveTheOldFile` failed before. Both of the tester's scripts now show no harm.

**The cost.** When all servers and all nodes restart together, the pool serves no sooner than 3 s after its servers start.

## Nodes that are away for longer, and a ledger that is slow to answer

**How it showed.** With every node that knew of the move paused for over 3 s, a new node still proved the old file: in the audit's `former_ledger_new_nodes`, 20 false misses, and 10 second puts that won.
And a tester had a wrong ledger first answer after those 3 s. An empty node then proved it before the others, all connected, had heard which pool it held.

**The cause.** The wait was shorter than the silence that a miss takes, and it ran from the server's start.

**The fix.** It runs from the first map (`meta/proof`). Nodes with no pool prove a ledger after 3 s only if they have the addresses of all the nodes in its registries, which are then known to be gone. Otherwise they do once the server has heard them for a lease.

**The tests.** `ANewNodeDoesNotReviveTheOldFileWhileTheOthersAreAwayForLessThanALease` and `ANodeThatHasJustStartedDoesNotProveAWrongLedgerThatIsSlowToAnswer` failed on all eight seeds before. `APoolWhoseNodesHaveAllRestartedDoesNotWaitALeaseForThem` holds the other side.
The audit's scenario had no violation afterwards, in one run.

**The cost.** A registry has 8 more bytes for each node. If all servers and all nodes restart, and some node does not come back at its address, the pool serves after 10 s in place of 3.

**Still open.** The nodes that know of the move stay away for over a lease, or none of them is in the old file's registries. The server and its new node then see just what they would if the old nodes had died and been replaced, when they must serve.
Nothing that is done in the new file reaches the old one, so only deleting that helps. `ANewNodeStillRevivesTheOldFileIfTheOthersAreAwayForLonger` shows it.
