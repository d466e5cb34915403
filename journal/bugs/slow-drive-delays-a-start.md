# A slow drive delays its node's start for longer than a stalled one

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** **This bug is open.** Each read of an empty drive took 8 s. Its node stayed out of the pool for 57 s, against 31 s with a stalled drive. The only copies in its kept memory were misses for 46 s, and then came back.

**The cause.** A start stops waiting for a scan only after 30 s without any read ending.

**The fix.** None was built, for lack of time to test one. The tester proposed that a read of over 5 s should not count as progress. A scan has 64 reads under way, so that may also hit a sound drive that is only busy.

**The test.** `AScanWhoseReadsTakeEightSecondsStillCountsAsGettingOn` asserts today's behaviour.
