# A put was true though its replicas were never readable at one time

**Who found it.** A model that [reviewed the changed tests](../tests-changed-by-the-later-fixes.md). The simulator's checker counted a replica from 55 ms before its commit.

**How it showed.** One holder committed and lost power. The other committed 10 ms later, and the put was *true* with one replica. Without the checker's allowance, 7 of 900 seeds failed.

**The cause.** The owner asked the holders a second time only if their commits had taken over 50 ms.

**The fix.** It asks after every commit of two replicas or more. Each holder then had its replica from before the question was sent until after, so all had it at that moment.
The limit of 50 ms and the checker's allowance are both gone. Nodes of `217af9ec` know the order, `CONFIRM`. A meta server of that release keeps the bug for its own shards.

**The cost.** Each such put takes one more round trip between the owner and its nodes, and two more messages for each replica. An earlier fixer had dropped this fix for that reason.
With [all the fixes together](../costs-since-217af9ec.md), the p50 of `kestrel`'s puts rose by 0.3 and 1.3 ms from about 27 in two runs, and by 7.5 ms in one on a busy host. Their p99 rose by 2.7, 3.9 and 19 ms. In `slice` the cost is lost in the noise.

**The test.** `APutReplacesAHolderThatDiesJustBeforeTheOtherCommits`. Before the fix, the same steps left one replica on all 8 seeds. The bug is planted.
