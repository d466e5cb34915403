# Reads said *miss* of objects that were being served beyond a partition

**Found by** the tester of the operator's tools, a model. One meta server and four of five nodes were cut off from the ledger, and kept their leases by polls. A client that reached every host got *miss* for 61 of 100 objects, which another then read.

**Cause.** Servers learn whom the others hear only from their renewals. So an expelled server's nodes counted as silent after a lease, though changes were still waiting for them.

**Fix.** While a view is not closed, and has leavers and a server that may poll it, a member that may hold the key holds up its miss (`Closings::leavers_may_serve`).
It does not go by the servers that `status` names, since those are named only a lease after the view was superseded, which is some seconds after the first miss.

A reviewer, a model, saw by reading that polled leases run on for 7 s after a view has closed. The miss now waits for those too, which `ARemoveWaitsOutTheLastRenewalOfAViewThatHasClosed` checks.
That also held up the miss of an expired object, as `ASilentHolderDelaysNoMiss` showed, so those are exempt.

**Test.** `WhatAServersNodesServeBeyondAPartitionIsNoMiss`.

**Cost.** Whenever [changes wait for the dead](../../docs/guarantees.md#when-changes-wait-for-the-dead), reads of those keys that find no holder are *unavailable* too, and listings wait, until the same `forget`.

**What is left.** If a quarter of the nodes or more stay with the ledger, the view closes and the others' leases end. They then serve nothing, and are misses, though the expelled server still hears them. If that server reaches no other, none can tell that from their death. If it has lost only the ledger, it could tell the owner, and does not: that is open, and `ButANodeThatOnlyAServerWithoutTheLedgerHearsIsStillTakenForSilent` shows it.

**On real processes,** by the tester's script, once, on a busy machine: none of the 100 objects was a miss.
