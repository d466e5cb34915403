# A drain never ended if objects were removed meanwhile

**How it showed.** A tester of our fix to [repairs that evicted](repairs-evict-last-copies.md) drained a node beside removes. About 30 of 4,000 replicas stayed
on it, though their owner had been told that they were gone. The audit saw the same.

**The cause.** That fix kept a reference to the first job of a queue while it asked the other holders. A remove takes a job from the middle, which
moves the first, so the callback read freed memory.

**The fix.** The callback looks the job up again.

**The test.** The story `ADrainEndsThoughObjectsAreRemovedMeanwhile` failed on all eight seeds before.

**The cost.** None.
