# No quota is enforced after a wipe while a meta server is gone

**Found by.** A tester of the operator's tools, a model.

**How it showed.** etcd's data and one of two meta servers were lost. A minute after its last put, a namespace with a quota of 4 MiB held 63.75.

**Cause.** By reading: since [an earlier fix](quota-lifted-after-a-wipe-returns.md), restored quotas wait for every server, any of which may know of a later one.

**Fix.** Servers tell the nodes their revision of the quotas, and each node reports the latest. The wait ends after 11 s if half of the nodes have run since the quotas were last read, and none knows of a later revision. Puts wait that long anyway.

**Options that were dropped.** With no wait, a paused server's old quota would evict. A server that never lost touch with the ledger could trust its own map, but a real wipe takes seconds, and looks like a cut.

**Test.** `QuotasWaitForAServerThatDiedWithTheLedgerOnlyIfTheNodesDidToo`, whose even seeds replace a story that asserted the lapse. `AQuotaThatWasLiftedDoesNotReturnAfterAWipe` guards the other side. The tester's script shows no harm.

## Still open

The wait stays if most nodes have restarted too, or one knows of a later revision. Nobody who is left can then say what the quota is. The story's odd seeds show that.

**The price.** A raise that only the dead server and silent nodes knew of is now undone after 11 s, and not after 10 minutes.

## What a tester of the fix found

A model had one server sleep through a raise of a quota, and the nodes restart with kept memory. They vouched for the old quota, which evicted 365 of 400 objects. Kept memory has a run's start, but not the revision that it knew.
A server that has slept now takes no node's word. Demanding a revision above 0 was not enough, and demanding an unbroken stream ends the rule, since nodes hang up after any wipe.
By reading, a server that was cut off and not paused can still be misled. No story has either case, only the tester's script.
