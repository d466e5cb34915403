# Two more false alarms of the simulator

Four of 39,000 seeds failed at `03b51be`. One was [a bug](bugs/stranded-reads-refuse-others.md). In three the check was wrong, and they pass at that commit with the checks below.

**A put that was never acknowledged** (seeds 30350 and 10011671). A put that replaces a lost version publishes its replicas ahead of its record. The record landed, the ledger's answer was lost, and the put timed out.
An owner waits up to 4 s for an answer before it asks again, and until then it says *miss*. That breaks no promise: the old version was gone, and a put that timed out may or may not take effect.
The check of recovery took a published replica to show that the owner had its answer, and so allowed only 100 ms. It now reads again after 4.6 s, and that read must succeed.
This applies only to a miss, of a version that was published ahead of its record, by a put that timed out, within 4.6 s of that or of the last fault. An acknowledged put gets no allowance.

**A very short drain** (seed 10011613). A node drained for about a tenth of a second at most before the drain was cancelled, and its owners rightly ordered copies. The check counts a drain as a reason for a copy,
but looked for drains only a few times a second, and missed this one. A store now counts the drains that it has begun, and the check compares that count. What it allows is the same: one copy for each replica that was on a node while it drained.
