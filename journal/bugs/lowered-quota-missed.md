# A node that is away for half a second misses a lowered quota

**This bug is open.** It came with [the rule that a copy costs no object](../quotas-and-disks.md).

**Who found it.** A tester of that fix, a model.

**How it showed.** A drain had left uncounted copies in a node's memory. The quota went from 10 to 1 MiB while that node restarted, and over 34 MiB stayed. With no restart, lowering it by 64 KiB evicted 27 MiB.

**The cause.** By reading: `Quotas::FillHeartbeat` says that a quota was lowered for only 500 ms.

**The fix to try.** Let a copy record the quota under which it ceased to count, and compare that with the present one.

**The test.** No test yet.
