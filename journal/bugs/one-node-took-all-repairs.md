# The emptiest node was given every repair, though it failed them all

**Found by** a tester at `7113815`. A full pool had one empty node that the meta servers reached, but that could not reach the other nodes. After a crash nothing was rebuilt in 40 s,
nothing was logged, and a second crash lost objects.

**Cause.** A repair goes to the node where it costs least, and a failed one was simply tried again.

**Fix.** A node that has failed three in a row is given, for the next 30 s, only those that no other node can take. The meta server logs that.

**Test.** `RepairsDoNotWaitForAnEmptyNodeThatFailsThem` fails on all 8 seeds without it. The tester's script now loses nothing.

**Cost.** If the failures were the source's fault, repairs may shed old spares for 30 s while that node has free memory. Not measured.

## Objects that fitted only there held up the rest

A second tester found that 3,000 such objects kept that node's slots full, and the queue waited for a slot. They now step aside, as those without room do.
`RepairsThatOnlyAFailingNodeCouldMakeHoldUpNoOther` failed on 6 of 8 seeds before, and that tester's script now loses nothing.
