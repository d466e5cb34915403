# A read that named a key twice mixed two versions of it

**Found by** a review of `d553a18`, which replaced the key in the middle of a long `read_many`.

**Cause.** Each entry of a read found its version by itself.

**Fix.** Entries with the same key share one version, which is settled by the first whose bytes become final. Another that ends with a different one
makes the read a miss, as promise 5 allows. Settling it at the first lookup would turn a stale cached placement into a false miss.
A read into a GPU now asks once for each key's version. That part has no test of its own.

**Test.** The story `AReadThatNamesAKeyTwiceGetsOneVersionOfIt` failed on 8 of 8 seeds before.

**Cost.** A table of the keys, on the caller's thread, in a read of several objects. Not measured.
