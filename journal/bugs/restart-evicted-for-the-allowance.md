# A restart evicted objects for the allowance of keys and attributes

**Who found it.** A tester who kept a record, a model. `217af9ec` has it too.

| How it showed | Cause |
| --- | --- |
| A rolling restart with the same flags lost 515 of 1,000 objects with large attributes | Replicas were adopted like puts, in the order of their use. Those came first, and earned no loan of slabs, which the small ones had earned before |
| It lost 52 of 1,500 in a full pool | Puts that run side by side overdraw the allowance, and the restart evicted that |
| With less memory it kept 66,788 small objects, where 153,651 fit | Only pages were counted, so no slab was left to borrow |

**The fix.** Adopting evicts nothing. Afterwards the allowance borrows what its records take, whatever they are like. A node that is smaller than its predecessor, whose size the index now has, counts the records as it chooses what to keep.

**What is left.** An index of `217af9ec` has no size, so the third case remains for a restart that both upgrades and shrinks.

**A wrong guess.** The first version kept 142,238 where 163,886 fit. I blamed the last slab, which is short and cannot be lent. It was the few pages left at the end of each slab, which spilled into one more.

**The tests.** The three of `KeptRecords` failed before.
