# Ranges that a small read accepts are refused in a large one

**Who found it.** A tester of the clients, a model.

**How it showed.** 100 ranges that were each an iterator, and not a tuple, were read rightly. 9,000 raised `ValueError`.

**The cause.** By reading: a call is first tried as a small one, and begun again if it proves large (`python/native/pace.h`). By then each range's iterator has been used up.

**The fix.** A range that is no sequence makes the call a large one before it is touched, as an iterator of ranges always did. `Pieces` and views take the same path.

**The test.** `test_ranges_that_a_small_read_accepts_are_accepted_in_a_large_one`, which failed before.
