# An owner that misses one node can still keep its shards

**How it showed.** A tester, a model, broke [the fix for one cut link](one-link-hid-evictions.md) in two ways, each in two runs of two, and each after a restart of that meta server. With an unrelated node restarting every 8 s, about 80 of 232 evicted keys stayed *unavailable*. With a link that lost only large packets, a fifth of the puts timed out, and some live objects were *unavailable*.

**The causes, by reading.** One poll in which this server hears a new node first sets `hearing_more_for` back to zero. And the small pulse that opens each new stream counts as hearing the node, though its inventory never arrives.

**The fixes.** Another server's lead now pauses while that server misses a node, and is lost only after 3 s of that.
A node whose stream has broken three times before its inventory ended is listed twice in what its server says that it hears, and then does not count when servers are compared. Each new stream then begins with an order to send 16 KiB, whose arrival ends that.
A timer would not do: a server without shards gets no large message, so it would take them back, and fail again.

**A mistake.** I first left such a node out of that list, and called the result a cost. It was a wrong answer: a tester, a model, showed that an owner which did not hear the node took it for silent, with false misses and 15 second winners. The story is `ANodeIsNotSilentWhileOnlyItsSmallPacketsReachOneServer`.

**Still open.** Such a node gets no lease from that owner, so its only copies are *unavailable* until the handover, or for as long as no server hears it well.

**The tests.** `AnOwnerThatMissesANodeHandsOverThoughAnotherKeepsRestarting` and `AnOwnerHandsOverForAsLongAsItLosesANodesLargePackets`.
