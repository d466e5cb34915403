# A node that started from its disk caused false misses until its inventory ended

**Found by** a tester of the metadata, a model, by reading. It was then shown in the simulator.

**Cause.** From 11 s after a takeover, a node that came from a disk counted as known at once, since what the index lacked "has been a miss already". That is untrue of a member which this owner has never listed and which has not been silent,
as when only another server hears it. Its objects were *unavailable*, became misses as it attached, and were there again a moment later.

**Fix.** The shortcut is only for a node that is in no view and did not resign. A member that the index knows stays known, so a plain restart waits for nothing.

**Test.** The story `AMemberThatTheOwnerHasNeverListedIsAwaitedWhenItStartsFromItsDisk` failed on 4 of 4 seeds before.

**Cost.** Such a node holds up misses and changes until its inventory ends, as it did before it restarted.
