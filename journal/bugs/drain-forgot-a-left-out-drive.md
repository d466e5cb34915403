# A drain said "empty" while one of its node's drives was left out

**Who found it.** A reader of the fixes, a model. A developer, a model, showed it in the simulator.

**How it showed.** A node restarted without its drives, and its drain succeeded, on all four seeds. The pool went on awaiting those drives, and destroyed nothing. But an operator who then retired the machine would have lost their objects.

**The cause.** A drain went by the node's own counts, and only [the log](../named-drives.md) knows of a drive that the node was not given.

**The fix.** A meta server says of a drained node whether it awaits a drive that was last at its address. The drain then ends as *unavailable*, once all else has moved, and says what to do.
The new field of `NodeStatus` lies in its padding. An older client, or a node at a new address, still gets the old answer.

**An option that was dropped.** The node could count the folders that it skipped, as it counts held drives. That misses a new file where an SSD is not mounted, and `forget absent` could not end it.

**The cost.** After a drive has been replaced without a drain, that node's next drain fails until `forget absent`, which `status` already asks for.

**The tests.** `ADrainFailsWhileOneOfItsNodesIsLeftOut` and `ButNotForAnotherNodesOrOneThatIsForgotten`.
