# Our fix for queued puts halved the hits in `chat`

**How it showed.** The measurement of [what the fixes cost](../costs-of-the-fixes.md) had `hit_vs_lru` fall from about 1.2 to 0.6. After the meta
server's kill, thousands of puts were busy, and reads waited 2 s.

**The cause.** Bisecting led to [uploads that wait for their own client's credit](queued-puts-blame-nodes.md). They used to end after 0.5 s and go
elsewhere. We did not find out why their waiting slows the whole client.

**The fix.** A put's first attempt ends after 0.5 s, as it used to. Only the later ones wait. One run of `chat` then gave 1.30, with 5 failed puts and
no failed read, and the 16 large puts of the first bug still all succeed.

**The test.** Only `chat` shows it.

**The cost.** Such a put loses 0.5 s once.

**What failed.** Holding the header back, and asking for another node while the upload went on waiting, each left `chat` at 0.5.
