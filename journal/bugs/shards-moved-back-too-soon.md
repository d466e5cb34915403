# Shards moved back before the waiting puts had been served

**How it showed.** In the audit of `83f8473`, 10 puts of `deaths_in_commit` timed out after 6 s.

**Wrong guesses.** The two examples in the summary said "the key exists, but its holders are silent", and the shards moved back 3.3 s after the node's return. That looked like a stream that had sat out its 3 s of silence.
But in 408 simulated runs of those faults no put took over 3.4 s, and the servers' logs show no such stream. The other eight puts had other reasons.

**The causes.** There were two.

1. The scenario's one core was shared, at a load of 80 to 110 on 32. etcd took up to 0.4 s over a call, and a takeover makes several in a row, so it took 3.3 s where it usually takes 0.3.
2. The killed server had restarted by then. A handover waits until the shard has heard every node and its heir has a mirror, which is also just when it can first take puts. So the shards closed again within a quarter of a second.
   Writers pause for up to 0.3 s between tries, and one in doubt needs several. Most had to wait for a second takeover.

Four runs of the scenario on one core, beside a build, gave 10 to 33 violations each, with the same reasons.

**Fix.** An owner that is in no hurry serves for 1 s after a shard's last inventory before it hands that over. `PutsThatHaveWaitedForATakeoverAreServedBeforeTheShardMovesBack` failed on 2 of 8 seeds before.

**Still open.** The first cause: with too little of a processor, one takeover alone outlasts 6 s.
