# A log was repaired without the witnesses that were running

**Who found it.** A tester of the fixes for lost ledgers, a model. The removed objects came with those fixes: `217af9ec` showed none in 8 runs.

**How it showed.** Two nodes had been restarted in turn, 100 keys were removed, and the ledger was wiped. The stale node started within a second of the meta server, and 15 to 100 removed objects were read, in 5 runs of 8. In other orders a sound disk was emptied.

**The cause.** A repair did not wait if every node on the roster was up. But running nodes get on the roster only at their next heartbeat after the pool is founded again, so the first node decided alone.

**The fix.** That exception is gone, and every repair waits for two heartbeats.

**The cost.** Up to 2 s more before a repaired shard opens.

**A witness that comes later** has [its own page](late-witness-emptied-held-shards.md).

**The test.** `ARepairWaitsForAWitnessThatIsRunning` fails without the fix. Its first form passed, since simulated nodes answer within milliseconds, so it pauses the witness for a second. The tester's script now shows no harm in 5 runs.
