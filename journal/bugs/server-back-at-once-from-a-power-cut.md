# A meta server that was back at once from a power cut failed reads for a second

**How it showed.** In a review of `d553a18`, with that as the simulator's only fault.

**The cause.** The new run expelled the old one and joined in one transaction, so the shards went straight to it and not to their standby. It had no mirror, and the nodes were still waiting on their dead streams.

**The fix.** It now [joins as cut off](unreachable-meta-server.md), so the standby takes over, and hands back once the newcomer has nodes and a mirror.

**The test.** `AServerThatIsBackAtOnceFromAPowerCutFailsNoRead` fails on one seed of eight with that line taken out, with the same error.

**The cost.** The shards move twice.
