# One flipped bit in a SQLite ledger's file lost a shard, stopped the pool, or undid removes

**How it showed.** A tester flipped one bit of a record's key in the file. Our own tests had damaged keys by `UPDATE`. In one case 14 of a shard's 15
objects were dropped. In two others every owner of the shard aborted, at each restart. And the removes of 3 undamaged objects were acknowledged and
then undone.

**The cause.** Such a row is out of order in SQLite's tree. A scan stops at it, a search for its neighbours goes astray, and a key can appear twice,
all without an error.

**The fix.** The order is checked when the file is opened, in every scan, and when a delete finds nothing. If it is wrong, the table is sorted again,
and the damaged record is then [like any other](damaged-ledger-value.md).

**The test.** `test_a_key_that_is_damaged_in_the_file_costs_no_other_object` failed in all three cases before, and
`SqliteLedgerOutOfOrder.NoDeleteGoesAstray` without the last check. The tester's cases now lose nothing, but for the one object whose record left its
shard.

**The cost.** A pass over the keys at each start, and at each delete that finds nothing, and one more search for each delete. Not measured.

**Not covered.** Damage to the tree's own structure was not tried.
