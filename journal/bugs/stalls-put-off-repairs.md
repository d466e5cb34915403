# Short stalls of the ledger put repairs off for good

**Found by** a tester, a model. While etcd stalled for 2 s in every 5, puts succeeded, but 75 s after a node's death none of its 295 replicas had been rebuilt.

**Cause.** An owner that was cut off gives the nodes 6 s to come back before it takes their silence for failure. Every moment without confirmation began those 6 s again.

**Fix.** Only a gap of 3 s between beats does, since no shorter cut closes a node's stream.

**Test.** `RepairsAreMadeThoughTheLedgerKeepsStalling` failed on all 8 seeds before. In the tester's script everything was rebuilt at the first look, after 25 s.

**Cost.** None that we know of.

## Longer outages

Outages of 3 s or more, under 6 s apart, still did the same. An owner cannot tell one of them from a cut of its own that hid the node too.

**Fix.** Spells of contact add up. A node that has been down throughout the owner's last 40 renewals, which is 10 s of contact, has failed. A model made this fix.
Going only by whether the owner hears most nodes was rejected on paper: the few on the ledger's side of a partition would be repaired as soon as it healed.

**Test.** `RepairsAreMadeThoughTheLedgerIsAwayHalfOfTheTime`, which had asserted that none were.

**Cost.** A healthy node that misses every one of those spells has its replicas copied needlessly.
