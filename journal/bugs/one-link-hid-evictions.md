# One broken link left evicted keys neither readable nor writable

**Found by** a tester, a model, in two forms. One node could not reach one meta server, and both were otherwise healthy. Each lasted as long as the cut.

- The node evicted objects of that server's shards. Reads and puts of 18 of 232 keys then timed out.
- The server was restarted. All 64 of its objects that *other* nodes then evicted were *unavailable*, and could not be put.

**Cause.** An owner [may not give up a node that another server hears](deaf-owner-says-miss.md), and cannot learn what that node holds or has evicted. It kept its shards all the same, unless it lost over half of the nodes.

**Fix.** A server also marks itself as cut off when another has, for a lease, heard every node that it hears and some more. Its shards go to servers that can find out.

**Test.** `AnEvictedObjectIsAMissThoughOneNodeCannotReachItsOwner` has both forms, and failed on all 8 seeds before. In the tester's two scripts every such key is now a miss, and can be put.
Three older stories need an owner that stays though it does not hear a node, so [each gained a node](../tests-changed-by-the-fixes.md) that only that owner hears.

**Cost.** One broken link now takes a meta server's share away, after about 16 s and until it is mended, so the others carry more. Until then those keys are as before.

## Still open

If every meta server misses some node that the others hear, none is better placed, and the keys stay as they were. That needs a broken link at each server.
`AnEvictedObjectIsStillNoMissIfEveryServerMissesSomeNode` expects it. A fix would have nodes and owners speak through another server, which I did not try.

**An attempt.** In [a patch](lending-shards.patch), such a server hands its shards to its standby for a moment every minute, so that their indexes come back up to date. On 8 of 8 seeds the evicted key became a miss, and could be put.
But 20 of 2,400 reads of live objects then timed out, probably because a node that misses the new owner's view gets no lease by a poll. That is the worse fault, so the patch is left out. It lacks a way to tell such a node the view.
