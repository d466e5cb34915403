# A put gives up just after a slow node's link is mended

**Who found it.** The simulator, in a run by a model: seed 10312994 at about `72f8d23b`. It is not known how old the bug is.

**How it showed.** One of two nodes had been 3.6 s late towards an owner, which took it for unreachable. A put that began as the link was mended ended as *unavailable* after 1.6 of its 30 s.

**The cause,** by reading. A put waits only `kAwaitRecheckFor` for such a node. But the owner begins no check while one is under way, and that can take 3 s to fail.

**Open.** It was found too late for a fix, and none was tried. The owner could begin a fresh check for a put that needs the node.

**The test.** `APutStillGivesUpJustAfterASlowNodesLinkIsMended` shows it.
