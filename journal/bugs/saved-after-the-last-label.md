# A replica vanished in a graceful restart, if its save ended after the last label

**Found by** the simulator's seed 27513829 at `217af9ec`, in a run by a tester, a model: a node "dropped its replica for no reason".

**Cause.** Printing the drive's writes showed it. A stopping node makes its last label at once, and a save was under way. That save then ended, and a put that was still arriving took the replica's memory.
The replica was in neither the kept memory nor the label, and no owner was told. Two guesses before that, a failed summary and two summaries out of order, were wrong.

**Fix.** A save or a move that ends after its log was closed counts as failed, under the store's lock. So the replica stays in memory, or at the place that the label names.

**Test.** `StoreWithDisk.ASaveThatEndsAfterTheLastLabelDoesNotFreeItsMemory`.

**Cost.** A put that is still arriving in those milliseconds may evict the replica instead, as it would if the drive were slow. That is counted and reported.
