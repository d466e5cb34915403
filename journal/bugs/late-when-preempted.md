# Calls ended late when processors were short

**How it showed.** In a review of `d553a18`, beside 48 busy threads on two cores, one read in 7 to 10 ended over 50 ms after a thread that only slept.
With [the timer thread](late-calls.md) it was still 25 of 410.

**The cause.** A call cannot end while a thread is copying into its buffers. A thread that lost its processor in mid-copy waited for a whole round of the other work.

**The fix.** In a call's last 200 ms, its thread yields between steps, every 0.5 ms at most (`transfer/step.h`). So it is seldom still running when its
time slice ends. In four runs of the same case, none of 1,822 reads was late. This makes lateness rare, and cannot rule it out: see the README's known issues.

**What else we tried.** Beginning no step in the last 50 ms left 1 of 513 late, and takes that time from every call. A copy that the kernel restarts (`rseq`) had
no late call in the review's trial. We did not use it: by reading, a thread that is inside a page fault cannot be called back, and would
crash the process if the caller had unmapped its buffer meanwhile.

**What is left.** In two runs of the audit's `starved`, 13 and 9 reads were still late, by up to about 250 ms, where its controls were far less so. We take this
for the cause, and have not shown it.

**The test.** `Step.YieldsOnlyAsTheDeadlineNears`. The case itself measures time, so it is the audit's `starved`.

**The cost.** On a host with no processor to spare, a call gets less of one in its last 200 ms. [The costs of the fixes](../costs-of-the-fixes.md) has the measurements.
