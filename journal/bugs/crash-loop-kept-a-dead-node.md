# While a meta server kept crashing, a dead node was never given up

**Found by** a tester. A node was killed, and one meta server of three crashed every 7 s. After 81 s, 100 of 600 objects still had one replica, a third of the lost ones were *unavailable*, and up to 24 of 60
removes timed out.

**Cause.** A server took no node out of its registry within 11 s of handing any shard over, since it no longer knew what that shard's leases named. Each return of the crashing server led to a handover. So every
new owner expected the dead node, and none lasted long enough to stop waiting for it.

**Fix.** A shard that has ended holds back only the nodes that were up at some time while this server had it.

**Test.** `AServerThatKeepsCrashingDoesNotKeepADeadNodeInTheRegistries` failed on all 8 seeds before. In the tester's script, everything was rebuilt at the first look, after 25 s, and all 60 removes succeeded.

**Cost.** None that we know of.

**What is left.** The crashing server's shards still wait until the node has left the registries, about 25 s. And in the first 6 s of each run it cannot rule out that a holder is still looking for it,
so a lost object may be *unavailable* then. That was 1 of 75 at two looks of three.
