# Lookups of objects on dead nodes took a connection each

**Found by** a tester, a model. With both nodes of a pool killed or paused, a stat of 3,000 keys had 2,090 descriptors open, which is more than many processes may have.

**Cause.** Since [the reader tries silent holders itself](no-miss-without-nodes.md), each such lookup asks each holder. Only four handshakes with a node are under way at a time, but without a token there is no
handshake, so nothing limited them. Asking holders for checksums had the same gap. With a token the limit held, and then most lookups timed out in line, and were no misses.

**Fix.** An inquiry's new connection counts as opening until its answer comes. A connection that is refused answers every inquiry that was in line before it was dialed.

**Tests.** `ManyRequestsOfASilentNodeTakeAFewConnections` failed before, as did `ManyObjectsAreMissesAtOnceWhenEveryNodeHasStopped` on its 4 seeds with tokens. The same stat now has 51 descriptors open.

**Cost.** A burst of inquiries gains four connections to a node in each round trip, as it always did with a token, and a read of that node may wait in the same line. The stat took 0.35 to 0.38 s, and 0.26 to 0.47 before.

## Reads and puts had the same gap

The audit's `nodes_without_power` still opened 62 descriptors for 200 reads, where it allows 50. We guessed at more inquiries. But those kept to four for each node, and 0.3 s later `ss` showed 30 each in `SYN-SENT`.
They were the reads themselves: without a token a connection counted as open as soon as it was dialed.

Now a read's, view's or put's connection counts as opening until it has been writable. The scenario opens 13, with seed 50871 as before. `ManyReadsAndPutsForAHostThatDoesNotAnswerTakeAFewConnections` dialed 100 times and now dials 4.
A burst without a token gains four connections to a node in each round trip, as one with a token does. That cost was not measured.

The kernel of a *paused* node still accepts a connection for each read. Waiting for the first byte of an answer would limit that too, but then four slow reads would hold up all others.
The scheduler limits them all the same, to 256 chunks in flight and fewer once the node is suspect. 2,000 reads of a paused node had 9 descriptors open after 0.1 s, with or without a token.

The scenario still fails `becomes_miss`, for 8 reads of 8. [That cannot be fixed](no-miss-without-nodes.md#what-cannot-be-fixed), and its check stays as it is.
