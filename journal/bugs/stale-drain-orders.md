# An old order to cancel undid a finished drain, and an old report ended one

**Found by** a tester, who lost 9 to 12 of 40 objects after pausing a meta server for 2.5 s. The second was a lead from a review.

**Cause.** Orders go through every meta server, and a node obeyed any, however late. A drain believed any server's report of "draining and
empty", even one from before the node had restarted.

**Fix.** Each order names the last one that its caller has seen obeyed, and the node ignores it if there has been another. Every drain sends one,
and believes only reports that are no older than the first that showed it.

**Tests.** The stories `AnOrderToCancelThatWasHeldUpDoesNotUndoALaterDrain` (2 of 8 seeds fail without the fix) and
`ADrainDoesNotEndOnAReportFromBeforeARestart` (8 of 8). The tester's script loses 0.

**Cost.** Three fields in the protocol and in `NodeStatus`, and one more exchange when a drain is followed again. Not measured.
