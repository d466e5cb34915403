# A ledger that was mounted 20 s late emptied every disk

**Found by** a tester of the operator's tools, a model.

**How it showed.** A pool with disks lost power. At the next boot its SQLite ledger's folder was empty for 20 s. With the ledger back, the 100 objects that had been on the disks were gone.

**Cause.** A node with only disks said that it had no pool. The servers' own new pool settled after 13 s, and the node took its disks for another pool's and labelled them afresh.

**Fix.** The node says whose disks it has, the servers wait 30 s for the ledger, and after that the disks are held. [empty-ledgers.md](../empty-ledgers.md) has the rules, the options and the costs.
My first thought was only to have the servers adopt the disks' pool. That empties them too, since a repaired log bars every older label.

**Tests.** `ALedgerThatIsMountedLateAfterARebootCostsNoDisk` fails on all four seeds without the fix. `AHeldDiskDoesNotUndoAChangeThatWasMadeMeanwhile` and `AHeldDiskIsUsedOnceItsRoomIsNeeded` guard the hold. The tester's script shows no harm.
