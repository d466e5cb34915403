# A node that had missed nothing was made to drop its kept memory

**Found by** a tester of the metadata, a model, on real processes, and by seeds 5037423, 22505531 and 27504259 of `217af9ec`. A node crashed and came back, and within seconds got SIGTERM beside a takeover.
When it returned with its memory, it dropped whole shards, "since the pool no longer knows which changes this node has missed".

**Cause.** The log had a view with each of the node's two runs. Views are retired from the newest to the oldest, and a new owner retires them together. Each left an absence, so that of the *earlier* run came last, and was taken for the latest.
The owner concluded that another run had used the seat since. A build that printed the node's absences at that decision gave the same trace for each seed, and showed just this in all three: the present run, and then the one before.

**The same mistake the other way round** was found while fixing it. Memory that the earlier run had left was believed, though a later run had proved it dead and changes had left it no tombstones. That needs a deposit which outlives another run, as with a third user.

**Fix.** When a node becomes absent, its earlier runs are struck off the older views, as gone. Marking it as seen for the rest of that pass would not do, since an older view may be retired later.
A run counts as the latest if any absence names it, or the last view that has its node. So a log of `217af9ec` with both absences costs no memory either.

**Tests.** The stories `KeptMemoryIsNotTakenForThatOfTheRunBefore` and `NorIsMemoryOfTheRunBeforeTakenForTheLatest`. The tester's script shows no harm.

**Cost.** One more list in the ledger for each such view. A log that `217af9ec` left with both absences still believes either run, until the node is back.
