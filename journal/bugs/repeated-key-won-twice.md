# Two repeats of a key in `put_many` could both be true

**Found by** a model, by reading. A story that removes the key during the batch confirmed it.

**Cause.** Each repeat was a put of its own, after the one before. If the object was removed, evicted or expired in between, the repeat stored it again, with its own bytes.

**Fix.** Once an item has stored a key or found it stored, the later ones are *false* without asking. After a failure the next still tries.

**Test.** The story `ARepeatedKeyIsStoredOnceThoughItIsRemovedDuringTheBatch`.

**Cost.** An entry in a hash set for each key, not measured.
