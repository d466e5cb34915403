# One flipped bit in a SQLite ledger's file lost a shard, stopped the pool, or undid removes

**How it showed.** A tester flipped one bit of a record's key in the file. Our own tests had damaged keys by `UPDATE`. In one case 14 of a shard's 15
objects were dropped. In two others every owner of the shard aborted, at each restart. And the removes of 3 undamaged objects were acknowledged and
then undone.

**The cause.** Such a row is out of order in SQLite's tree. A scan stops at it, a search for its neighbours goes astray, and a key can appear twice,
all without an error.

**The fix.** The order is checked when the file is opened, in every scan, and around the key of every delete. If it is wrong, the table is sorted again, and the damaged record is then
[like any other](damaged-ledger-value.md).

**What failed.** The first version passed over the whole table whenever a delete found nothing. A tester showed that this happens after every meta server's death, and stopped puts for 4 s in a large ledger. It also
missed keys that had become too low, or had turned into text, and a twin of the deleted key. `SqliteLedgerOutOfOrder` has those three.

The second version checked only around deletes. A tester showed that puts then go astray, and hide the damaged key among rows that are in order: 24 and 53
sound objects were dropped. Every write is now checked, at two more searches each, and `SqliteLedgerOutOfOrder.NoWritesGoAstrayAndHideTheDamage` failed before.

**The test.** `test_a_key_that_is_damaged_in_the_file_costs_no_other_object` failed in all three cases before, and
`SqliteLedgerOutOfOrder.NoDeleteGoesAstray` without the last check. The tester's cases now lose nothing, but for the one object whose record left its
shard.

**The cost.** A pass over the keys at each start, and two more searches for each scan and delete. Not measured.

**Not covered.** If a key becomes that of the row just before it, order cannot tell the two apart, and the sound record may be taken for the damaged one. A tester then lost its object, with its holders paused
for 4 s at the restart. No test shows that. Damage to the tree's own structure was not tried.
