# Touches queued without limit

**How it showed.** In a review of `d553a18`, one thread that touched in a loop took 500 MiB in 3 s, and made lookups late.

**The cause.** A touch costs its caller less than it costs the thread that sends it, and nothing bounded the queue between them.

**The fix.** A touch is dropped while 8 MiB of earlier ones have not been answered. The same loop now takes 10 MiB.

**The test.** `StuckThread.TouchesDoNotPileUp`, which failed before.

**The cost.** An object whose touch is dropped may be evicted sooner.
