# Puts that had waited for credit were slow to leave a paused node

**How it showed.** A tester of [our last fix to uploads](waiting-uploads-halved-chat.md) paused one node of three under 40 puts that filled the
client's link. 38 of 200 timed out, where 11 had before that fix.

**The cause.** A first attempt that got no credit ended as if its node were silent. So the put avoided the healthy nodes, and doubled its patience
with the paused one for each.

**The fix.** It ends with an answer of its own, which blames no node.

**The test.** `PutsThatWaitedForCreditStillLeaveAPausedNodeSoon` failed on 5 of 8 seeds before. The tester's script went from 47 timeouts to 4, in one
run each on a busy machine.

**The cost.** None seen: in three runs each of `chat`, `hit_vs_lru` was 1.21 to 1.32 before and 1.17 to 1.30 after, and no read failed.

**What failed.** Ending the doubling, but still avoiding the node, left 16.
