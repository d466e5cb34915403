# A slow read lost its object when it changed connections

**Who found it.** A tester of the clients, a model. It came with [a fix](end-of-a-read-went-astray.md), whose entry had called it a cost.

**How it showed.** Behind a link that delays each request by 0.6 s, reads ended as misses in 17 runs of 18, while unread objects stayed.

**The cause.** A node took a closed connection for the end of its long read. But a client closes that of a slow request, and asks again on another.

**The fix.** That rule is gone. A read that has timed out needs no message, since the node knows its deadline. A dead client's read lasts up to 5 s, as promise 15 says.
My first version had the client open a connection after 0.5 s to say so. Another tester, a model, closed the client before that, and five new objects of six were evicted.
Keeping the object for 2 s after a close would have been simpler, but a slower retry would still lose it.

**The test.** `test_puts_evict_idle_objects_before_those_in_mid_read` is back on real processes, since the story that had replaced it missed this. It failed in three runs of four before.

**What is left.** A client of `217af9ec` does not say that a read is long, so a newer node does not protect it between requests. The same tester lost objects that way in 7 runs of 8.
A fix would be code only for old programs, so the changelog says to upgrade the clients first.
