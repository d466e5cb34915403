# A damaged `cluster.json` made `connect()` raise `JSONDecodeError`

**How it showed.** A review of `d553a18` saw it once.

**The cause.** Only a missing file was taken for no pool.

**The fix.** So is one that can't be understood.

**The test.** `test_a_damaged_description_of_the_local_pool_is_no_pool`.

**The cost.** None.
