# One damaged cell of receipts let a paused node bring cleared objects back

**Found by** a tester, a model, on real processes. A node with 1,400 objects in one shard was paused, and they were cleared. The first of its two cells of receipts was damaged, the shard changed hands, and its log overflowed. When the node woke, 391 objects were read again.

**Cause.** The receipt that keeps a clear's tombstone, for a namespace or a folder, was written once for each holder, and so only in its first cell. Without it the tombstone was trimmed, while the other cell still vouched for the versions.
The model has no cells: there a clear's receipt follows from each key's, which is what the code lacked.

**Fix.** Each cell has the receipts of its own keys' namespaces and folders.
Cells of an earlier release do not. They are still kept together by their address, and all end if any cell of their shard is lost.

**Test.** `TheLossOfOneCellOfReceiptsUndoesNoClear`, which loses the first cell on one seed and the second on the other. `AnEarlierReleasesReceiptsCountUnlessACellIsLost` has the earlier format.

**Cost.** A folder whose keys lie in several cells is named in each. Those repeats do not count against the budget, and can at most double a holder's share of the ledger.

**On real processes,** by the tester's script, once, on a busy machine: none of the 1,400 objects came back.
