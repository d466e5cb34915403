# A read token kept all puts out with lent pages

**How it showed.** A review of `d553a18` asked for the start of each object every few seconds, and hung up. The node emptied itself and refused every
put.

**The cause.** Lent pages are promised until the read's deadline, and nobody was charged for them.

**The fix.** No page is lent to a tenant's socket. Those lent to a mapping count against the budget for views, and past that the answer is copied.

**The test.** `test_a_reader_that_hangs_up_keeps_only_its_share_of_lent_pages`, which failed before.

**The cost.** In a pool with a secret, large answers over plain TCP are copied, as are relays' in shared memory. Not measured.

**What failed.** With no exception for a single object, one of over a quarter of the node was never shared, and several tests lost their case.

**Since then** [a loan can be taken back](loans-outlasted-their-connections.md), so this budget and its test have gone.
