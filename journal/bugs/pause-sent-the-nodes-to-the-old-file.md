# A short pause sent the nodes to a server on a moved ledger's old file

**Who found it.** The audit's `former_ledger_newer_map`, which a model wrote and ran.

**How it showed.** The only server on the new file paused for 3 s. A server that had been left on the old file took all the nodes, and changes went on there.

**The cause.** A node ranked only the servers that were confirmed just then. It forgot a silent one within 2 s, and with it the reason to refuse the other.

**The fix.** In `node/control/allegiance`, a node remembers for 30 s that a serving server has outranked another. It counts the leader's nodes as they last were, since few have dialed again just after a pause.
The lead ends at once if the leader's address refuses connections, if it has a new id, or if it says that it serves no node. A server that any node refuses serves none, so nodes cannot hold out against each other.

| Other option, on paper | Why not |
| --- | --- |
| Refuse the other copy for good | Nodes that had chosen differently would keep both servers down |
| Wait for a stopped server too | An operator who means to change files stops it, and the nodes must follow within 5 s |

**A wrong guess.** The first version counted any lead. But after a wipe, two servers on one ledger look like rivals for a moment. If the one that had not noticed died then, the pool waited 30 s.
A lead now counts after 2.75 s. `NodesDoNotWaitForAServerThatDiedBeforeItNoticedAWipe` failed with the first version.

**The tests.** `APauseSendsNoNodeToAServerOnTheOldFile` and `NorDoesAStallOfTheNewFile` failed on all eight seeds before. The audit's scenario was not run again.

**The cost, and what is left.** If the leader's host dies, the other file serves after 30 s and not 3 s, and leases lapse meanwhile. A longer pause, or a restart of the only right server, still sends the nodes there: `TheNodesGoToTheOldFileOnceTheOtherServerIsGone`.
