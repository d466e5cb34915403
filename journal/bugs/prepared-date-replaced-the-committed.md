# A node's short pause failed puts that had a `ttl`

**Who found it.** A tester of the core, a model.

**How it showed.** One pause of 3.4 s in five failed 4 to 34 puts with "its shard changed hands twice", though no meta server had failed.

**The cause.** [An earlier fix](ttl-began-before-the-commit.md) rounds a prepared date up, so it is mostly later than the commit's. An inventory then gave the entry the later of the two.

**The fix.** A commit's date beats a prepared one, whichever is later.

**The test.** `AHolderThatReturnsHavingOnlyPreparedFailsNoPut` failed on 7 seeds of 8 before.
