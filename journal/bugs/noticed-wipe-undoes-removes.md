# Removed objects return after a wipe that the pool notices

**Who found it.** The simulator, in seed 23002093 of `01a94718`. A tester of the known issues, a model, showed it on real processes.

**How it showed.** A node was paused, and its objects were removed. The other nodes and the meta server were killed, the ledger was wiped, and they started. When the node resumed, its objects were read again.

**The cause.** By reading: a repair raises a log's base only to the floors in the marks that were heard (`meta/log/log_state.cc`). Nodes that have restarted have none, so the repaired log vouches for the sleeper.

**The fix.** A repair opens a gap, and a node that was away holds its replicas until every member of the last known view has shown its mark: [doubt.md](../doubt.md#in-the-product).

At first an empty node kept no marks through a graceful restart, so a clean stop and a wipe held every object. It now keeps them, unless it was drained: `AllAtOnceLoseNothing`.

**The test.** `AWipeUndoesNoRemoveWhoseWitnessesHaveRestarted` failed on all 4 seeds without the fix.
