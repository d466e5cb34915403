# Draining a node

A drain has to survive the things that happen around maintenance: a meta server restarting, an operator pressing Ctrl-C,
puts that were placed a moment before. No alternative below was built; they were weighed on paper, except where it says.

## The node holds the fact

"This node is draining" could live in the ledger, in each meta server, or in the node. The ledger would need a rule for
when the mark ends, and a meta server forgets it at a restart. In the node it ends exactly when the process does, and every
owner, present or future, reads it in the next pulse.

The same goes for "it is done". Owners cannot say so, even all together: a put that was placed on the node but not yet
committed is known to none of them. So the node refuses new replicas from the moment it is told, and the drain is over when
the node reports that it holds nothing, published or not.

## A repair made before the loss

An owner simply stops counting replicas on a draining node. The ordinary repair then makes another, and only the drop at
the end is new. The repairer's rests (three times the length of each copy) are skipped for these copies.

The drop does not wait for leases to run out, which would add 11 s to each of 600 drains. A client with an old placement is
refused by the node, and looks the key up again. The standby hears of the new holder first, in case it has to answer. The
cost falls on `accept_expired` readers during an outage of the metadata, if the drained node was the only one they knew.

The first version took the replica off the owner's list and then sent the drop. Reading the simulator's checker showed the
hole: if that order is held up and the other holder dies, the owner says "miss" while a sound replica exists. Now the
replica stays a holder until the node confirms.

The simulator then found another, in 3 of 4,000 seeds: the other holder had lost power a second or two earlier and still
looked up, so the drop left one replica where the owner counted two. Now every holder that stays is asked first.

## When it cannot finish

Draining one of two nodes under two replicas would move nothing and make every put fail, so it is refused beforehand. Where
only some objects are stranded the node keeps them, and the caller is told how many. Dropping them to fewer replicas than
they were put with was rejected: an operator who wants that can stop the node.
