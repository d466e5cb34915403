# Ranges that a small read accepts are refused in a large one

**This bug is open.**

**Who found it.** A tester of the clients, a model.

**How it showed.** 100 ranges that were each an iterator, and not a tuple, were read rightly. 9,000 raised `ValueError`.

**The cause.** By reading: a call is first tried as a small one, and begun again if it proves large (`python/native/pace.h`). By then each range's iterator has been used up.

**The fix to try.** Accept only sequences as ranges, at any size, or keep what has been converted.

**The test.** `test_ranges_that_a_small_read_accepts_are_accepted_in_a_large_one` is expected to fail.
