# A listing lacked objects whose removes never took effect

**Who found it.** A tester of the metadata, a model.

**How it showed.** Removes timed out, waiting for a paused holder. A listing then succeeded without those keys, while a stat said *unavailable*. After the owner's restart the objects were there, unchanged.

**The cause.** The listing had a rule of its own, by which an entry that is being removed does not exist. But a remove is only in its owner's memory until it is decided.

**The fix.** That rule is gone, and the listing asks what a lookup asks. By reading, it also called a key absent while a node that cannot finish its inventory might hold it, where a lookup waits. It now waits too; that has no test of its own.

**The test.** `WaitsForARemoveThatMayComeToNothing`, which failed before. The tester's script showed harm before, and shows none now.

**The cost.** A listing waits at such a key for as long as its remove does, which is up to 11 s with a silent holder.
