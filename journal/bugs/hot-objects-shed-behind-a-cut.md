# Objects that are being read lose a replica while their node cannot reach their owner

**Who found it.** A tester of the core, a model.

**How it showed.** A full pool took puts, and the node that served 24 objects ten times a second was cut off from one meta server. 16 and 17 of them lost their other replica, which is not rebuilt. With no cut, none did. The pool must take in a good part of its memory before the shards are handed over.

**The cause.** Uses travel only through the key's owner, and `OwnerLinks::ReportUses` throws them away when it has no link. `Store::WillKeep` lets the spare go, though the keeper knows that the object is being read.

**The fix.** If the owner has been silent for 1.25 s, the node names the rest of the replica set to any other server, which passes the uses on. A server of `217af9ec` ignores them.

**An option that was dropped.** A keeper could say no for an object that is being read. That does nothing if the cut-off node has the spare, and the story passes without it.

**The test.** `AnObjectThatIsBeingReadKeepsItsReplicasThoughItsReadersNodeIsCutOffFromItsOwner`, which used to assert the loss.

**What is left.** A node that reaches no meta server can tell nobody, and its leases soon end. A relay knows no replica set, so its reads still go only to the owner.
