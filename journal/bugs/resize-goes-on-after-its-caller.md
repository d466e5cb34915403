# A resize goes on for a moment after its caller has gone (open)

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** A resize that had timed out dropped 3 more replicas 4 s later, under other faults. They had other copies.

**The cause.** A caller has 32 moves under way. Their orders to vacate wait in the node's queue of repairs, and are carried out whether or not the caller is still there. Each still makes its roll call, so no object is lost.

**What was considered.** Nothing was built.

| Option | Why not |
| --- | --- |
| The node vacates only within 5 s of the resize's last step | It would not have stopped the case that was seen. A paused node reads its waiting steps first |
| Each step carries the time that is left | It does nothing for Ctrl-C, or after a pause |
| The node drops a vacated replica only in the caller's next step | Complete, but the owner's answer and the roll call's half second would then depend on the caller |

**The test.** `OneWhoseCallerHasGoneStillEndsTheMovesThatItHadBegun`, which is expected to fail.
