# A meta server that was out of descriptors called every node unreachable

**How it showed.** A tester of [the repeated checks of addresses](node-becomes-unreachable.md) used up a server's descriptors. After 5 s, 28 of 40
puts failed.

**The cause.** A dial that could not even begin counted as a check that the node had missed.

**The fix.** A further miss counts only if another node has answered meanwhile.

**The test.** The story `AMetaServerThatCanOpenNoConnectionBlamesNoNode` failed on all eight seeds before.

**The cost.** Puts stop going to such a node after about 10 s in place of 5, and never if it is the only one.
