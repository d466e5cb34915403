# A read of a whole object was refused for a removed version's size

**How it showed.** A tester replaced an object by a smaller one. For 9 s, another client's read into a buffer that fitted it raised `ValueError`.

**Cause.** Python takes the size from the client's cached placement, and looked again only after a miss.

**Fix.** It also looks again when the read is refused as invalid, and starts over if the key has another version.

**Test.** `test_a_whole_read_fits_the_object_that_has_replaced_a_larger_one`.

**Cost.** One lookup for a read that is invalid anyway.
