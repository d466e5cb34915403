# A put ended as *corrupt* although an earlier attempt had been stored

**Found by** the simulator's stricter checks, at seed 2775.

**Cause.** Only *timeout* and *unavailable* say that a put may have taken effect. *Busy* and *invalid* were changed to that after an attempt in doubt, but *corrupt* was not.

**Fix.** It is now. **Test:** the story `APutThatMayHaveBeenStoredDoesNotEndAsCorrupt`. **Cost:** none.
