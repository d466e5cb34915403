# A drain counted on a node that had just been cut off

**How it showed.** Of three nodes, a firewall closed one's port, and another was drained. The drain was accepted and stuck, and 10 of 10 puts failed.
The audit's `drains_too_many` met the same 14 s after the port was closed.

**The cause.** The drain took the meta servers' word. They need five missed checks, and each takes 3 s or more if packets are dropped.

**The fix.** Before it begins a drain, the caller asks one node of each other failure domain, and needs as many answers as the pool has replicas. Without them it keeps
looking, until the meta servers agree. If they still reach the nodes after 20 s, the fault is the caller's, and the drain begins.

**A slip.** At first it asked on the client's usual connections. Those reach a node on the same host through its local socket, past the firewall, so the harm stayed. It now asks at the port.
The audit still failed, since its operator reaches the node that the pool cannot. So a meta server now reports a node as reached only if it answered the latest check.
Such an operator can still begin a drain in the 5 s or so before the first check fails.

**The tests.** `ADrainDoesNotCountOnANodeThatHasJustBeenCutOff` and `AnOperatorWhoReachesOnlyTheMetaServersCanStillDrain`.

**The second fix.** The caller no longer asks the nodes. It has every meta server that owns shards ask one node of each of a few other domains, at that moment, and begins only if each gets enough answers.
That closes the 5 s, and an operator who reaches only the meta servers no longer waits 20 s. `ADrainDoesNotCountOnANodeThatOnlyItsOperatorStillReaches` failed on all 8 seeds before.
