# A read that named a key twice mixed two versions of it

**Found by** a review of `d553a18`, which replaced the key in the middle of a long `read_many`.

**Cause.** Each entry of a read found its version by itself.

**Fix.** Entries with the same key share one version, which is settled by the first whose bytes become final. Another that ends with a different one
makes the read a miss, as promise 5 allows. Settling it at the first lookup would turn a stale cached placement into a false miss.
A read into a GPU now asks once for each key's version.

**Test.** The story `AReadThatNamesAKeyTwiceGetsOneVersionOfIt` failed on 8 of 8 seeds before. For a read into a GPU,
`test_the_version_that_one_entry_names_holds_for_the_other` fails without the fix: the read is a miss either way, but another version had landed
and counted as complete. No read into a GPU was seen to succeed with two versions, since it asked for all its versions before any bytes.
[It can now ask again](gpu-read-missed-a-rewritten-key.md), and `test_a_read_that_names_a_key_twice_gets_one_version_of_it` fails if each entry does so alone.

**Cost.** A table of the keys, on the caller's thread, in a read of several objects. Not measured.
