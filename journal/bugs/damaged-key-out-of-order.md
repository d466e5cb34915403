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

**The test.** `test_a_key_that_is_damaged_in_the_file_costs_no_object` failed in all three cases before, and
`SqliteLedgerOutOfOrder.NoDeleteGoesAstray` without the last check. The tester's cases now lose nothing, but for the one object whose record left its
shard.

**The cost.** A pass over the keys at each start, and two more searches for each scan and delete. Not measured.

## A key that becomes its neighbour's

**How it showed.** If a key became that of the row just before it, order could not tell the two apart, and the sound record was taken for the damaged one. A tester lost its object, with its holders paused for 4 s at the restart.
In the audit, a remove of the neighbour cost the damaged record's object.

**The fix.** Of two rows with one key, that whose checksum is right keeps it. And a record that is lost all the same now shows in [its shard's sum](damaged-ledger-value.md#a-record-that-is-moved-or-destroyed).

**The test.** `AKeyThatBecomesItsNeighboursLeavesItToTheNeighbour` failed before. The tester's case and the audit's `damaged_file_adjacent` lost nothing afterwards.

**The cost.** Only when a table is sorted again.

## A damaged header

**How it showed.** A tester flipped a bit of a length in a row's header. SQLite called the row malformed at every try, so its shard never loaded, or every write of its server failed.

**The fix.** That too has the table made again, without such rows, of which there may be 16. The sum then has their records rebuilt. Dropping the old table failed when the row's size was damaged, so it is only renamed.

**The test.** `ABitInARowsHeaderCostsNoOtherRow` tries all 32 bits, and failed for 29 before. The tester's two cases did no harm afterwards.

**The cost.** The check at each start reads the values too. The file keeps each damaged table. Not measured.

**Not covered.** A malformed row that holds the map was not tried. Only a running server can write that again.

## Damage to the tree itself

**How it showed.** A tester suspected it. We flipped one bit in a file with 1,000 records, and restarted its server. With a leaf's type changed, or a pointer that led out of the file, three quarters of the objects stayed
unavailable. With a leaf's count of rows lowered, or a pointer that led to another page, 11 and 22 objects became misses.

**The fix, for the first two.** When the table is made again, what lies past a page that cannot be read is read from the other end. `APageThatCannotBeReadInEitherTableCostsOnlyItsOwnRows` failed before. Those two cases now serve again, without 23 and 25 objects.

## A second tree

**What was left.** Objects whose records were on that page were still lost, since a shard's sum lies beside its records and went with them. Sums kept apart would have saved them only after an outage of under 8 s, and would not have saved the map. That was not built.

**The fix.** Triggers keep every cell in a second table. Every scan, and the rows around every guard and write, must be the same in both, and so must all rows when the file is opened. If they are not, or SQLite calls anything malformed, the tables are made again
from the one that matches a digest in the file's header. Only if neither does are the rows read as before. The revision's tables are made again too.

**What failed.** In the first version a raised count of rows in the revision's page moved the revision. A table with the wrong count now has no say.

**The tests.** `test_a_page_of_the_ledger_that_hides_its_rows_costs_no_object` failed before in three runs of three. `SqliteLedgerTree.AFlippedBitChangesNothing` flips bits in every page but the first, and then reads and writes. All its six cases failed before.
It was also run once with all 8 bits of 26 bytes of each page, and nothing changed. Two older tests now damage both tables, so that they still reach the code that they were written for.

**The cost.** The file is twice as large, and every row is read and written twice. In three short runs on a shared machine, `put_many` of one-byte objects fell from 3,800 to 4,800 a second to 2,600 to 3,800, and a single put took 1.8 to 3.1 ms, against 1.9 to 2.1. An older file is made again when it is first opened, and keeps its old table.

## Three flipped bits that two trees did not cover

**How it showed.** A tester flipped a bit of a pointer in a running ledger, and removed some objects beside it: 22 to 28 of 3,000 others became misses, in four runs of four. A bit in SQLite's list of
free pages stopped all writes for good. And no server started if the first page was damaged, which was a known issue.

**The causes.** The pointer led into the other tree, and SQLite, in merging pages, rearranged both. The tables were made again in the same file, from the same list. The first page has no copy.

**The fixes.** The mirror has row ids, and SQLite refuses to merge pages of the two kinds. Each write is checked just before it is made. The tables are made again in memory, and copied over every page of
the file in one transaction, so no damaged table is left behind. Nearly all of the first page is the same in every ledger, so a server that finds just one bit of it different puts that right.

**The tests.** The three tests of `SqliteLedgerFile` failed before, and `test_a_meta_server_starts_though_its_ledgers_first_page_is_damaged` is no longer expected to fail. The test of the first page was also
run once with every bit of its first 130 and last 1,095 bytes. The tester's scripts show no harm in seven runs.

**The cost.** The mirror needs an index, which is a third tree. `put_many` of one-byte objects made 3,050 to 4,300 a second, against 3,100 to 4,300, in three turns on a busy machine. Making the tables again holds a copy of the ledger in memory.

**What was not built.** A checksum on each page would put any one bit right, but tools such as `sqlite3` would not keep it. Two or more wrong bits in the first page still keep every server from starting.
