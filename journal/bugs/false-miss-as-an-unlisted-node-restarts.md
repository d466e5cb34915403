# A false miss as a node that only another server heard starts from its disk

**Who found it.** A fixer, a model, when [an unrelated change](repairs-evict-when-no-disk-is-heard-of.md) gave a story other runs.

**How it showed.** After a takeover without a mirror, a node could reach only the server that was not the owner. Its objects were rightly *unavailable*.
It crashed and started from its disk, and for the length of its inventory they were misses. A put could then have replaced one.

**The cause.** `Tenure::Admit` lets no call wait for such a node if it has been silent for a lease, and took "in no view" to mean that. But the new owner had logged its first view before the other server told it of the node.

**A wrong guess.** That the change had a part in it. Without it, the story failed on 110 of 199 seeds. Its own four were luck.

**The fix.** The roster notes, as a stream opens, whether any server had heard the node within a lease. That is the test by which a lookup says *miss*.

**The test.** `AMemberThatTheOwnerHasNeverListedIsAwaitedWhenItStartsFromItsDisk` now has twelve seeds, of which five failed before.
