# A load of a long chain of small objects raised `ValueError`

**How it showed.** A tester saved 26,000 tokens of an 80-layer model a block at a time. Every load of them raised.

**Cause.** The load was one read, with a buffer for each layer of each object, and a call has at most 131,072.

**Fix.** Such a load is made as several reads, one after another.

**Test.** `test_a_load_may_have_more_buffers_than_one_call_can`.

**Cost.** A load of over 65,536 buffers announces its layers only during its last read.

**What went wrong.** A tester of `26227ae` loaded 60,000 scattered pages of 80 layers, and it raised again: a call also has at most 4,194,304 stretches of memory. A load is now divided by
those too, within an object if need be (`test_a_load_may_have_more_stretches_of_memory_than_one_call_can`).

**A save raised it too**, as a tester found, when one object had more stretches than that. A save is now divided in the same way (`test_and_so_may_a_save`).
It then makes more objects, and each costs a lookup.
