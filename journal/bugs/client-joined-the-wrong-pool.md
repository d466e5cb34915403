# A client that listed two pools stayed in the wrong one

**How it showed.** A client was given a server of its own pool and one of another. Its own was paused for a second as it connected.
15 s later it still read the other pool's object, and its put landed there.

**The cause.** Only `Connect` refused two pools, and it waits 200 ms for a second answer. After that the first pool counted as the client's own.
A server that was down at the start was asked again only by chance.

**The fix.** A listed server that has never been seen in the client's pool is asked every second. Once it answers for another pool that has nodes, every call about
an object fails, cached placements included. That lasts until the server turns up in the client's pool, as after its `--ledger` is mended.
A server that was in the pool and comes back in another is only a stray, and stops nothing. `status()` goes on working, since it helps to find the mistake.

**Options not taken.** Waiting for every server at the start would make one dead server cost each client its whole timeout. Preferring the first in the list is a guess,
and going over to it would turn acknowledged puts into misses. The error is *unavailable* and not bad input, because an engine outlives only the former.

**The tests.** `test_a_client_that_hears_a_second_pool_late_uses_neither` failed before. `test_a_client_stays_with_its_pool_while_that_is_down` was the same case with the
names swapped, and expected reads to resume. It now expects the refusal, and the same read once the other server is mended.

**Not covered.** Until its own pool has answered once, a client uses the other. It has nothing to tell them apart by.
A developer, which was a model, retested this on real processes. With its own server paused, a new client read the other pool's bytes, was told that its own object was absent, and had a put acknowledged in the other pool.
`test_a_client_that_hears_a_second_pool_late_uses_neither` shows that read, before the refusal.
