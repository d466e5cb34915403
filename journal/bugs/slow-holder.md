# A long read stuck to a slow holder, and timed out

**How it showed.** In a review of `d553a18`, a read of 100 MiB asked only a holder that sent 10 MB/s, and timed out. The other, 20 ms further off, takes 0.3 s.

**The cause.** The scheduler took that node's rate for the rate of its own link. So no chunk was overdue, and a further source seemed to offer nothing.

**The fix.** A call that would, at that rate, go past half of its time disregards distance. Each chunk goes to the source with the fewest bytes in flight. The same read now takes 0.34 to 0.43 s.

**The test.** `Choice.AReadThatASlowSourceWouldMakeLateAsksAFarOneToo`, which failed before.

**The cost.** Such a call may read across zones when the link really is the limit. That was not measured.
