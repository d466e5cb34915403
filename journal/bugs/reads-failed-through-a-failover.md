# Reads with a healthy holder failed through a failover

**Who found it.** The audit, written by a model, about once in each run. Nobody knew why.

**How it was traced.** The simulator demands that a read succeed only in runs with a single fault. A new story, `EveryReadSucceeds`, gives one meta server after another nine kinds of trouble, and reads keys that its clients have never looked up. 37 of 323 seeds failed.

| Cause | Fix |
| --- | --- |
| A standby asked for a shard just before its new owner had it, and that call was held for 250 ms. Puts went unmirrored meanwhile | An owner answers the held calls when it has a new shard |
| While no standby is waited for, puts reached it up to 250 ms late, and went into a copy that lookups ignored | They are sent at once, and lookups use that copy too |
| A server that had been cut off became the standby, with an old index. It said that the key was absent, so the previous standby was not asked | It is asked all the same |
| The owner was cut off from its standby and the reader, but not from the writer | The holders tell the other servers of commits that are not mirrored |
| After 10 s of such a cut, the standby no longer answered from its mirror | It does while it stands by. An owner that is asked through another server gets a head start, or the stale answer would always win |
| A client's map had no standby, and it asked only the silent owner for another | It asks the servers that its map lacks |
| A client's idle connection to the standby had died, and was replaced only after 1.5 s | It is replaced when its first call times out |
| A server that had restarted mirrored nothing until its earlier run was expelled | It stands by as soon as the map names its address |
| The owner was cut off from its standby and the holders. Their leases ended after 10 s, and its shards moved after 16 | Without a standby it hands them over after about 8 s |

Before the last fix, 3 of 500 seeds failed. In one of the other two, a flapping owner handed a shard to a server that had just been cut off. I did not find the third's cause. Afterwards none of 288 failed, but those were new runs.

**The cost.** While a shard has no named standby, each commit is one more message from each holder to each other meta server.

## When no server has an index

An owner died, and its standby stopped or died within the next 2 s. No running server had an index, so lookups failed until a cold takeover ended. Letting the restarted server mirror early did not help, since no owner feeds it.
The audit's failures "just after all meta servers have restarted" look the same: in those at `83f8473` and `0f8670e`, and in `chaos` at `3799917`, an owner failed soon after a restart of all, when its standby can hardly have had a mirror. That is inferred from their faults and errors.

**The fix** covers every way of having no index: the server asks the nodes about the key (`meta/index/canvass`), and suggests those that answer. That is as safe as a stale placement. A client asks the third server too if the standby is silent, and asks again within a round.
The question is the clients' `Lookup`, which a node of `217af9ec` ignores.

| Option | Outcome |
| --- | --- |
| Copy the index from the standby | Rejected on paper: no help if both fail together |
| Take inventories without owning the shard | Rejected on paper: it doubles the work of a cold takeover, just before it |
| Ask the nodes about every key that a mirror lacks | Rejected on paper: every ordinary failover would then broadcast its misses. A mirror from the last 3 s is believed |
| An index of keys in each node | Not built: it costs memory for every replica. The node passes over the shard |

**Tests.** The stories `ALookupSucceeds...`. `EveryReadSucceeds` no longer keeps its troubles 3 s apart.

**The cost, and the limits.** At most 2,000 messages a second from a server, and about 800,000 replicas looked at a second by a node, for each server that asks. Neither was measured. Lookups beyond that pace still wait for the takeover, as do those of a node whose lease has ended, and `fail_fast` does not wait for the nodes' answer.

**What a tester of the fix found.** A model killed all of five meta servers, and started one. About 100 reads still failed in the first 2 s, since a client asked only a key's first three servers. It now asks any other in place of a silent third, and that script then had no failure.
The story is `ALookupSucceedsThroughAnyServerThatIsLeft`.
