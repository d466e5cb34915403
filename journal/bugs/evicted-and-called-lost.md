# A miss blamed a node that had evicted the object

**Who found it.** Seed 2011360 at `97b29f29`, whose check holds each miss's reason against what befell the version.

**The cause.** A holder evicted its replica while the put was still committing, and then stopped for a restart. The owner changes no replica set during a commit, and afterwards only for nodes that are attached.
So the set went on naming that node, while the review forgot its evicted copy. A member that is absent and has no copy was taken for a loss, and the miss said `node_lost`.

**The fix.** If the index knows a node's inventory, and the node is still on the roster, whatever it left with is in the index as away. So such a node without a copy is not blamed, and the reason is `unknown`.

| Also weighed | Why not |
| --- | --- |
| Strike a member off the set on its reported eviction, attached or not | The reason would be `evicted`, but the set also decides repairs, where small changes have brought most of our needless ones |

**The test.** `ANodeThatEvictedDuringTheCommitAndThenLeftDidNotLoseIt` failed on all 4 seeds before. Seed 2011360 passes with the fix.

## An earlier seed

In 70002251 at `2992f7b6`, both holders evicted during the commit, and then one's stream was reset. That code blamed any member that was not up.
`7a25b235` had ended that: with only the later `fates.cc` of `97b29f29`, the same read says `unknown`, and the seed passes.
