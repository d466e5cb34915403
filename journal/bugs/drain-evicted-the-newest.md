# A drain made the newest objects the first to be evicted

**How it showed.** One of 12 full nodes was drained into a new one, and puts then turned a fifth of the pool over. Of the 103 newest objects that had
moved, 82 became misses. None of the 897 as new that had not moved did.

**The cause.** Each copy arrived as just used, and the most recently used are copied first. So a drain reversed the order.

**The fix.** A holder gives the object's idle time and its followers with its manifest. A node measures ages in pages written, so it keeps samples of
how much it had written by when, and gives the copy the place that it would have had. On a new node, where all copies are from before the first write, time breaks the tie.
Now none of the 203 newest that moved is a miss.

**What is left.** The new node still evicts somewhat younger objects than the others: up to about number 4,020 of 7,000, while they had evicted a third of the 3,000s. It does evict its oldest first. We did not trace why.

**The tests.** `ADrainedObjectKeepsItsAge` and `ACopyKeepsItsObjectsAgeAndLead`.
