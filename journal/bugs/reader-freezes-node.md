# A read token dropped a node out of the pool

**How it showed.** A review of `d553a18` sent 5 MB of costly requests on 3,000 connections. The node's pulses and `/healthz` waited behind them.

**The cause.** A node gave every ready connection a step before it looked at a timer.

**The fix.** Every step of a connection now takes its token's turn in a `FairQueue`, as on a meta server. That also bounds the loop's turn.

**The test.** `test_a_token_with_many_busy_connections_takes_turns_with_the_others`, which failed before.

**The cost.** Two readings of the clock for each step. [The costs of the fixes](../costs-of-the-fixes.md) has the measurements.
