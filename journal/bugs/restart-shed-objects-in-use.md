# A restart shed the spares of objects in use

**Who found it.** A tester who recorded clients' requests, a model, on `1e617b82`.

**How it showed.** Three full nodes of 32 MiB restarted in turn with their memory, under puts of 8 to 60 MiB/s. Of 30 objects that were each read four times a second, 3 to 15 were left with one replica, in five runs of five. Without restarts none was.

**The cause.** Kept memory had each replica's last use, but not that it was being read. News of reads at other replicas comes about once a second, and puts came first.

**The fix.** Kept memory has one more bit. Such a replica counts as being read for 10 s from the start, by when its readers are back. An older release ignores the bit, and its memory lacks it. The tester's script now keeps all 30, at 20 and at 60 MiB/s.

An object that becomes popular while the node is down gets no such time.

**The test.** `WhatWasBeingReadStaysUntilItsReadersHaveHadTimeToReturn`. The bug is planted.
