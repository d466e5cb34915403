# A pool's only meta server asked for three replicas, and puts got two

**How it showed.** A tester started a server with `--replicas 3` and then stopped the old one. 30 of 30 puts were acknowledged with two replicas, for
good.

**The cause.** Outside a start, a wish was granted only if two or more members had it.

**The fix.** That rule is gone. Puts get what [every running server asks for](first-server-back-changed-the-pool.md), if that is more.

**The test.** `test_the_only_meta_server_that_is_left_gets_the_replicas_that_it_asks_for` failed before.

**The cost.** Of two servers, one with a mistaken higher number, or `--shedding off`, gets its way while the other is away. That takes memory, and fails puts if too few nodes are up.
