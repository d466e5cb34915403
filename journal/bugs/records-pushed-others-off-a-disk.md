# One namespace's records pushed others' objects off a drive that had room

**Found by.** A model that read the journal for what it admitted.

**How it showed.** Small objects, or large attributes, filled the allowance for the drives' records. Another namespace's large objects then went first, though each freed almost none of it.

**Cause.** `KeepToAllowance` took the oldest copy, whoever's it was. Memory's allowance [once did the same](attributes-emptied-a-pool.md).

**Fix.** The same rule: each byte on a drive entitles a namespace to its part of the allowance, and the one that is furthest over gives way. It costs 16 bytes a copy.

**Test.** `TheNamespaceThatFillsThatAllowanceLosesOnlyItsOwn` failed before.
