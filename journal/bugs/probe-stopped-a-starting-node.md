# The chart's liveness probe stopped a node that waited for a stalled drive

**Who found it.** A tester of the operator's tools, a model, whose script played the kubelet.

**How it showed.** With one drive's file system frozen, the node was stopped at every start, and the 50 objects in its kept memory were misses.

**The cause.** A node opens its HTTP port after its drives, for which it waits 30 s. Kubernetes gives up after three probes, 10 s apart.

**The fix.** A startup probe allows five minutes.

**The test.** `test_a_node_is_not_taken_for_dead_while_it_waits_for_a_stalled_drive` checks the rendered chart, and fails without the probe. No kubelet has run it. The tester's script has the old times built in, and its control is the new behaviour.
