# A drain that left too few domains was not refused, and all puts then failed

**How it showed.** A tester drained one of two good nodes, beside a third whose certificate nobody trusted. The drain began, got stuck, and every put failed until it was cancelled. Two drains at once in a pool of three did the same.

**The cause.** The client counted every node that was up and not draining, and only once, before its order.

**The fix.** A meta server's description says whether it has got through to each node, and only those count. A call that has begun a drain counts again in the first report that shows its order. If too few domains are left, it cancels that very order, and starts over after a random pause.

**The tests.** `OfTwoDrainsAtOnceThatWouldLeaveTooFewDomainsOneIsRefused` and `ADrainIsRefusedIfOnlyANodeThatNobodyReachesWouldTakeItsPlace` failed before.

**The cost.** One field in the protocol. Puts may wait for some hundreds of milliseconds while both drains are in force.
