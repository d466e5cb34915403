# A load of a long chain of small objects raised `ValueError`

**How it showed.** A tester saved 26,000 tokens of an 80-layer model a block at a time. Every load of them raised.

**Cause.** The load was one read, with a buffer for each layer of each object, and a call has at most 131,072.

**Fix.** Such a load is made as several reads, one after another.

**Test.** `test_a_load_may_have_more_buffers_than_one_call_can`.

**Cost.** A load of over 65,536 buffers announces its layers only during its last read.
