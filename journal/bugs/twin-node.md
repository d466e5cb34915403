# A second process under a node's address destroyed its last copies, and let a removed version be read

**Found by** a review of `d553a18`, as two bugs. A process that advertised a live node's address for one second had 30 of its 30 last copies dropped. And when
a new node took the address of one that was cut off, a removed version was read again 20 times of 20.

**Cause.** A node was its address. So the newcomer's empty inventory was taken for the first one's restart, and its word for the first one's drop.

**Fix.** A node is its address and its *seat*: the port that it has bound, in one network namespace of one boot of a kernel. Two running processes cannot share a seat, so
a new one in the same seat proves the old one dead. Any other is another node, and the first one's copies are only away. The registries know nodes in the same way.
The address belongs to [the one that answers there](twin-wins-the-address.md). The other is given nothing, and the meta servers log what to mend.

Telling nodes apart by incarnation alone would be simpler. But every plain restart would then hold up misses for a lease, and removes for 11 s.

**Tests.** The stories `ATwinOfALiveNodeCostsItNothing` and `ARemoveTakesNoTwinsWordForADrop` each failed on 8 of 8 seeds before.
`ANodeThatRestartsInItsPlaceIsKnownToHaveLostItsReplicas` guards the plain restart. Both of the review's scripts now show no harm.

**Cost.** Two fields in a node's pulse. A node that comes back after a reboot, or in a new container with a network of its own, no longer proves the old one dead.
Its last copies are then *unavailable* for a lease before they are misses, and a remove of what it held waits 11 s (11.08 s in the review's script).
