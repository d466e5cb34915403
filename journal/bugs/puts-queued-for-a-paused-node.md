# Puts queued for a paused node, and timed out

**How it showed.** A tester paused one of three nodes, and another for 0.3 s. Of 200 puts, 14 to 98 timed out after 10 s.

**The cause.** A put that once found too few trusted nodes took any node for good. Only a few uploads at a time go to a distrusted node, and each sat
out its own silence.

**The fix.** Such a put looks again every 0.5 s, and moves any upload to a distrusted node that has sent nothing yet.

**The test.** The story `PutsDoNotQueueForAPausedNodeAfterAnotherOnesHiccup` failed on all eight seeds before.

**The cost.** A request to the owner every 0.5 s, from each put that waits so.
