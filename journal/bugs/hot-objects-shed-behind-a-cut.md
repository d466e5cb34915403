# Objects that are being read lose a replica while their node cannot reach their owner

**This bug is open.**

**Who found it.** A tester of the core, a model.

**How it showed.** A full pool took puts, and the node that served 24 objects ten times a second was cut off from one meta server. 16 and 17 of them lost their other replica, which is not rebuilt. With no cut, none did. The pool must take in a good part of its memory before the shards are handed over.

**The cause.** Uses travel only through the key's owner, and `OwnerLinks::ReportUses` throws them away when it has no link. `Store::WillKeep` lets the spare go, though the keeper knows that the object is being read.

**The fix to try.** A keeper says no for an object that is being read. That leaves the case in which the cut-off node has the spare, so also send uses through another server.

**The test.** `AnObjectThatIsBeingReadStillLosesAReplicaIfItsReadersNodeIsCutOffFromItsOwner` asserts today's behaviour.
