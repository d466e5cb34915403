# A change waited for ever for a witness

**Who found it.** A tester of the rule that every tombstone needs a witness, a model. It came with that rule, and was never released.

**How it showed.** All live nodes lost their streams for a moment, with changes under way. 25 s later those keys could still not be read, put or removed, and listings timed out.

**The cause.** Only the shard's next entry ended the wait, and nodes that return so soon cause none.

**The fix.** An owner logs an entry when changes wait for a witness and a node is in touch.

**The test.** `ButOnlyUntilItsWitnessesAreBackFromABlink` failed before. Its first form cut the links too, so the server never saw the streams end, and it passed without the fix.
