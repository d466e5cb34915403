# A hold outlasts the return of all its witnesses

**Who found it.** The simulator, in runs by models: seeds 308475, 50002785 and 50002952, just before `85491927`. [An earlier run](repaired-log-bars-sound-replicas.md) had left the same complaint unexplained.

**How it showed.** After a wipe, objects stayed misses until `forget witnesses`, though no node had lost its memory and all were back.

**The cause.** A member that was cut off just before a view was logged never learns that it is one. The owner knew such a member only if the runs of *all* the nodes that it had heard added up to the view's sum.
One further node, such as one that had joined since, spoiled that sum for good. Prints showed this in all three seeds.

**The fix.** `Gaps::NoteMark` takes off the members that name themselves, and looks among the other nodes for some that make up the rest. The three seeds then pass.

**The test.** `NoHoldOutlastsTheReturnOfWitnessesThatMissedTheirView`, which failed on all its seeds under the old rule.

**Wrong guesses.** Two earlier forms of the story passed without the fix. Their witnesses were paused, and probably read the mark from their sockets on waking.

## What is left

The search is bounded. It always finds one unmarked member, or leaves out one other node. It finds or leaves out two among 256 candidates, and more among 16. Beyond that an operator must still decide.
