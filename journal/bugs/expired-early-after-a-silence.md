# A node expired a new object early, after a long silence

**Who found it.** Five seeds of the simulator at `217af9ec`, in a run by a developer, a model: 43005421, 45001871, 45004507, 45016602 and 45020023.

**How it showed.** A node dropped a replica as expired up to 81 ms early, in four of the five within microseconds of publishing it.

**The cause.** A node keeps the difference between its clock and the owner's date, and changed it only as far as each heartbeat proved it wrong. A heartbeat that was asked before a cut and answered after it proves little.
So a fast clock kept all that it had gained in the cut, where the margin of 0.3 s covers 3 s. On a link that holds up every question, the error grew to that delay, with no cut at all.

**The fix.** What was known before now loses a tenth of the time that has passed, which is the most that a clock may have gained. The difference is then always a lower bound.

**How the cause was confirmed.** With the fix, each seed's run differed within its first 5 s, so that its passing said nothing. With the fix applied only after gaps of over 3 s, all five runs were the same, line for line, up to the early expiry. That was then gone, and each passed.

**The option that was dropped.** Sending the owner's date with the commit. The node cannot tell how long that order was on its way, so one that wakes from a pause would set its clock back by the pause, and serve expired objects.

**The tests.** `WhatAClockGainedInALongSilenceMakesNothingExpireEarly` and `NorDoesALinkThatHoldsUpEveryQuestion`, which failed before.

**The cost.** After an answer that was held up on its way back, the node's copies expire later by a tenth of that delay, until the next heartbeat. The owner's lookups are not affected.
