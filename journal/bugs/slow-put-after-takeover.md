# After a takeover, a key with no replica left was unavailable for 10 s

**Found by** a review of `d553a18`: a put of an evicted key took 8.6 s, where the table of failures says 2 to 3.5.

**Cause.** A new owner waited a whole lease for holders to turn up, even when every node had reported.

**Fix.** It stops waiting once every node in the registries, and every node that any server hears, has reported (`Catalog::InventoryAwaited`). A server that
has been hearing nodes for under 6 s also needs the object's own holders among them.

The audit once saw an object that had long had no replica stay *unavailable* in `chaos_tls`. This cause would explain it, since each takeover began the wait again. I did not reproduce that run.

**Test.** The story `AKeyWithNoReplicaLeftCanBePutStraightAfterATakeover` failed on 8 of 8 seeds before.

**Cost.** None.
