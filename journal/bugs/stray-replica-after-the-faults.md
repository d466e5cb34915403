# A node holds a stray replica long after the last fault

**This bug is open.**

**Who found it.** The simulator, in seed 27507808 of `217af9ec`, in a run by a model.

**How it showed.** The check at the end of that run found a replica that should have been dropped.

**The cause.** Not looked into. The seed means that run only at that commit, so its passing today says nothing.

**The fix to try.** Replay it there, find the cause, and turn that into a story.

**The test.** No test yet.
