# No quota is enforced after a wipe while a meta server is gone

**Found by.** A tester of the operator's tools, a model.

**How it showed.** etcd's data and one of two meta servers were lost. A minute after its last put, a namespace with a quota of 4 MiB held 63.75.

**Cause.** By reading: since [an earlier fix](quota-lifted-after-a-wipe-returns.md), restored quotas wait for every server, any of which may know of a later one.

**Fix.** Servers tell the nodes their revision of the quotas, and each node reports the latest. The wait ends after 11 s if half of the nodes have run since the quotas were last read, and none knows of a later revision. Puts wait that long anyway.

**Options that were dropped.** With no wait, a paused server's old quota would evict. A server that never lost touch with the ledger could trust its own map, but a real wipe takes seconds, and looks like a cut.

**Test.** `QuotasWaitForAServerThatDiedWithTheLedgerOnlyIfTheNodesDidToo`, whose even seeds replace a story that asserted the lapse. `AQuotaThatWasLiftedDoesNotReturnAfterAWipe` guards the other side. The tester's script shows no harm.

## Still open

The wait stays if most nodes have lost their memory too. Nobody who is left can then say what the quota is. The story's odd seeds show that.

**The price.** A raise that only the dead server and silent nodes knew of is now undone after 11 s, and not after 10 minutes.

## What a tester of the fix found

A model had one server sleep through a raise of a quota, and the nodes restart with kept memory. They vouched for the old quota, which evicted 365 of 400 objects. Kept memory has a run's start, but not the revision that it knew.
A server that has slept now takes no node's word. Demanding a revision above 0 was not enough, and demanding an unbroken stream ends the rule, since nodes hang up after any wipe.
By reading, a server that was cut off and not paused could still be misled.

## The third fix

A story showed that: the old quota came back, and evicted. It also showed a plainer way. If the dead server is started again, none is awaited any more, so the old quota returned after 11 s whatever the nodes knew.

Nodes now keep the quotas themselves, also in kept memory. A confirmed server gives them to a node that reports an earlier revision. A server that is restoring asks for them if the node has a later one, and restoring ends only when nodes have been in touch for 4 s.

| Option | Verdict |
| --- | --- |
| Keep only the revision in kept memory | It puts the loss off for 10 minutes, or until the dead server restarts |
| Drop all restored quotas if a node knows of a later revision | Quotas that never changed would be lost, against the promise |
| A node refuses a smaller quota that is no lowering | A restored ledger must have the backup's quotas |
| **Nodes give the quotas back** | Only those that they learned after the server last read the ledger. Earlier ones were undone by a restore |

**The tests.** `AnOutdatedQuotaDoesNotReturnThoughOnlyTheNodesKnowBetter` failed on all eight seeds before. `NorDoTheNodesBringBackAQuotaThatARestoreHasUndone` guards the other side.

**The cost.** Each change of a quota sends every node the whole list, at most once from each server. Nodes learn the names of all namespaces that have one.

## What no fix can reach

If every process that knew of the change is gone, nothing tells the pool from one in which there was no change, and there the quota must be enforced. `ButOneStillReturnsIfAllThatKnewBetterAreGone` shows it.
