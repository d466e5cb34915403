# Empty reads overflowed a node's estimate of its link

**How it showed.** A review of `d553a18` saw UBSan abort once, after about 23,000 of them.

**The cause.** Each added time and no bytes, so the rate tended to nothing.

**The fix.** They are not counted.

**The test.** `OutflowTest.EmptyReadsSayNothingOfTheLink`, which failed before.

**The cost.** None.
