# A client kept the map of a ledger that the pool had left

**How it showed.** A tester found that a client compared the versions of maps from two copies of one ledger. If the old file's had got further, the client never took the new one's, and its puts and removes timed out for good.

**The cause.** A map's version counts only within a [site](split-by-a-moved-ledger.md), and the router looked at the pool's id alone. So did the fingerprint by which a client notices another map.

**The fix.** Both now take the site in. Another site's map is treated as another pool's: the client takes it once no server of its own site is confirmed and proven.

**The test.** `AClientFollowsAMoveThoughTheOldFilesMapHasGotFurther` failed on all eight seeds before.

**The cost.** The fingerprint in each answer differs once a ledger has been moved. A client asks every server before it follows a move, which takes up to 1 s if one is silent.
