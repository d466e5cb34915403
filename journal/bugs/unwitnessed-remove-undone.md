# A wipe undid a remove that no node had witnessed

**Who found it.** The model of the protocol, in seeds 197 and 10000694.

**How it showed.** Every node was paused, a key was removed, and the ledger was wiped. The nodes resumed, and the key was read again.

**The cause.** An entry counted once all the nodes in touch had its mark, even if there were none. All the members then came back with marks that agreed.

**The fix.** A tombstone is acknowledged only when some node has its mark. The price: while no node at all is in touch, a remove or a clear waits, and fails at its deadline. Making every entry wait was rejected, since `forget` and takeovers must work with no node. So was holding after any wipe that outlasts the leases, which would need an operator when nothing was lost.

**The test.** `ARemoveWaitsForANodeToWitnessIt`.
