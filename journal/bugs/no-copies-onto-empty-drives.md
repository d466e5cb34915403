# Repairs and drains stopped, though the drives were nearly empty

**Found by.** A tester of storage, a model, after a restart. A tester who recreated other stores' public bug reports, a model, after reads.

**How it showed.** A drain exited with 3, and lost replicas were not rebuilt, until a put reached the node.

**Cause.** The node offered only replicas that had been saved ahead. A read or a restart ends that state, and a repair was refused before it could save any.

**Fix.** The node also [offers what it could save](../room-for-copies.md). The repairer then has that saved, and waits for it.

**Test.** `ADrainUsesTheFreeRoomOfDrivesThatNoPutHasUsedLately` failed on 8 seeds of 8. Both scripts now show no harm, the second also with `--repair` and `--restart`.

**Also.** The tester suspected, by reading, that a repair could wait for ever on spares whose offers had been voided. It now looks again every 2 ms, and gives up after 2 s. That has no test of its own.

**A second cause.** Copies also stopped once drives had declined a quarter of memory, as they do tiny objects. A copy now asks the policy only for replicas that a drive could take.
`CopiesGoOnThoughNoDriveTakesTheOldestQuarterOfMemory` made no copy before.
