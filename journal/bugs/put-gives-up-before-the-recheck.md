# A put gives up just after a slow node's link is mended

**Who found it.** The simulator, in a run by a model: seed 10312994 at about `72f8d23b`. It is not known how old the bug is.

**How it showed.** One of two nodes had been 3.6 s late towards an owner, which took it for unreachable. A put that began as the link was mended ended as *unavailable* after 1.6 of its 30 s.

**The cause,** by reading. A put waits only `kAwaitRecheckFor` for such a node. But the owner begins no check while one is under way, and that can take 3 s to fail.

**The fix.** Each heartbeat of an unreachable node begins a fresh check, beside the one that is under way. Only its success counts. The first goes on, or a node that takes over a second to answer would never be reached.

**The option not taken.** The put could wait 4.5 s and not 1.5 s. Every put to a pool with a misconfigured node would then take that long to fail, and old clients would keep the bug.

**The cost.** One more connection a second, from each meta server to each unreachable node whose address is silent.

**A wrong guess.** The story first asked that the puts of all its rounds succeed. Over half failed at once, in those that were read because the slow node was *down*. An owner cannot tell that node from a dead one, and [refuses such puts on purpose](puts-give-up-as-a-cut-ends.md).
By reading, a put can also still give up if no heartbeat at all arrives in its 1.5 s.

**The test.** `APutSucceedsJustAfterASlowNodesLinkIsMended`. Without the fix it fails on 7 of its 8 seeds.
