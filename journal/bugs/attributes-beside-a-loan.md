# Large attributes after tiny objects took a node past its limit

**Who found it.** A tester, a model, by reading.

**How it showed.** A node of 512 MiB, whose limit under the chart is 666, got 220,000 objects of 1 KB with long keys, and then 2,400 with 250 KiB of attributes each.

| Peak resident memory | Before | After |
| --- | --- | --- |
| The tiny objects are all evicted | 813 MiB | 559 MiB |
| One in 25 of them is being read, and stays | 998 MiB, and rising | 608 MiB |

**The cause.** The tiny objects had earned the allowance a loan of slabs. As they left, attributes took their place in the count, but not their holes in the heap. And the heap was trimmed only when the count had fallen, which it never did.

**The fix.** While there is a loan, the heap is trimmed and measured each time that large replicas' records have taken an eighth of the base allowance. If it is then larger than the allowance, its holes count against the loan.

**Options not taken.** Trimming by the clock lets attributes arrive for seconds at the link's speed. Keeping attributes out of the loan altogether would have one put evict every tiny object that is older than them.

**The test.** `AttributesDoNotGetWhatTheHeapKeepsForSmallObjects`, which failed before.

**What is left.** A trim holds up one of the node's threads, and the put after it may evict many tiny objects at once. Neither was timed on a large node.
