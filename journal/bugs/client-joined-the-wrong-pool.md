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

## Not before every address is accounted for

A client without an id now connects only once each of its addresses has answered for one pool, or is in that pool's map: as a member, or among those that left in the last ten minutes, which the map already had for the sake of settings.
So one dead server keeps no new client out at first, and no protocol changes. Until then the connect is *unavailable*, and names the address.

The doubt is so settled before the first call. The checks after it are deleted: the seeds' timer, their three states, and a flag that every cached lookup read. A server that turns up in another pool later is a stray, as before.
`up` prints `ID@ADDRESS`, and clients that take its pool by default use that. So does the manual.

| Option | Why not |
| --- | --- |
| Require an id | It breaks every plain address, also a single one, which cannot be of two pools |
| Keep former members in the map for good | A change of the ledger for clients that have a remedy in their address |

**The cost.** A new client without an id or a token is *unavailable* while its list has a silent address that the pool does not know: a typo, another name for a dead server, or a server that has been dead for ten minutes. It used to connect.

**The tests.** `test_nor_does_it_while_its_own_is_silent` replaces `test_a_client_that_hears_a_second_pool_late_uses_neither`, which asserted the wrong read. `test_a_server_that_has_just_left_keeps_no_client_out` holds the other side.
Two tests that began by connecting past a paused server of another pool now get their stranger after they have connected.

The tester's script gives both of its pools one id, so it still shows harm: no client can tell those apart, with or without `ID@`. A copy that only gives them two ids showed 49 wrong reads at `9042ab2a`, and a refusal now.
