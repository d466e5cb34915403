# A read into untouched memory ended seconds late

**How it showed.** In a review of `d553a18`, one read of 2,048 small pieces into a new NumPy array ended 0.35 to 2.6 s late.

**The cause.** A step was bounded in bytes, but not in page faults. Each piece had a huge page zeroed.

**The fix.** A step writes to at most four places that are a huge page apart (`transfer/step.h`). The same read now ends 1 or 2 ms late.

**What failed.** Sixteen pages left it 64 to 75 ms late: in a virtual machine a fault took 4 ms. Counting pages by their addresses made the simulator
depend on where memory lay, which `sim.replay` caught.

**The test.** `StuckThread.AStepTouchesFewHugePages`, which failed before.

**The cost.** A read into widely scattered pieces makes a system call for every four. That was not measured.
