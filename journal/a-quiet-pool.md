# A quiet pool

What a healthy pool sent that followed its pairs of nodes and servers, and not its work; what etcd does at rest; and the membership's open bugs. [The manual](../docs/metadata.md#resting-streams) describes the result.

## The problem

Under `fleet --rate 25000` the meta servers handled 114,000 messages a second, of which lookups and their answers were 39,000. `wide` cost a server 0.18 of a core, where the target is 0.1.

| What followed the pairs | For each of 9,600 pairs, each second | Wakings |
| --- | --- | --- |
| A heartbeat and its answer | 2 messages | 2 |
| Reports of uses beside them | Nearly 2. A node serves 42 reads a second, so it has one for most owners | None: they share the heartbeat's packet |
| Reports of frequent reads, every 250 ms, and their answers | Up to 6, if the pair has a hot object | As many |
| The timers for silence, at each end | None | Under 1 |

So the reports were the most messages, but half of them cost no waking. Making them one-way, which was the first plan, would have left most of the cost.

## The options

| Option | Verdict |
| --- | --- |
| All of a node's messages in one waking | It did that already |
| Heartbeats with no answers | At most half of the cost. The node must still notice a dead server, and an owner's answer carries its claim and its clock |
| Lookups stand for uses | 28% of reads make none, and those are the hottest objects' |
| Frequent reads reported every second, and not every 250 ms | A holder takes a second without news for the end of the reads. The gap would be 1.5 s, so promise 15 or its documented times would change in every pool |
| One bit in a renewal, "some node is overdue", which wakes every stream | The simplest, but one silent node would cost 2NM messages, and late heartbeats under overload would feed themselves |
| **Streams rest, and two watchers speak for each node** | Built |

Only the last was built, so the others have no figures.

## What was decided, and why

- **Both watchers must miss a node** before the others date its silence back. Otherwise a server that stalls for a moment, or has just started, would give every node that it watches 1.25 s to answer all the rest.
- **`overdue` is a list of its own.** `silent` comes after 2 s, which would leave the node 0.5 s to answer, and puts would avoid it a second later than before.
- **A node's time to answer counts from when the question is sent,** and not from when the server decided to ask.
- **The 32 nodes that get the shards' marks never rest.** That keeps the marks as prompt as they were, and gives each server nodes by which to notice that it is cut off. It is also the threshold: smaller pools have their heartbeats as before.
- **A rest is 4 s.** With 8 s a node would beat 3.75 times a second and not 5.5, but a grant that a server sends unasked would be nearly expired.
- **Frequent reads are announced once.** The other holders then count the object as being read for two rests after each word. That protects it too long in a node that turns over in seconds, so such a node does not rest.
- **Claims.** An owner's answer each second kept a server on a clone of the ledger from taking its shards. The node now refuses any server that a confirmed one does not list.
- **Expiry's margin** for the node's clock is 0.6 s on a resting stream, and not 0.3.

**Weaker than before,** only in pools that rest: a cut of one stream is noticed in up to 6 s, and not 3. A node that falls silent together with both its watchers is given up after about 4 s. A rare read reaches the other holders after up to 8 s, and not 2.
Nodes' figures in `status` are up to 4 s old. An object stays protected for up to 17 s after its reads have stopped.

**Left as they were.** A server checks ten addresses a second, however large the pool, each node at its own phase. That is 320 of the messages. The nodes' beats had jitter already, and a node's address now picks the second in which each resting stream beats.
The servers' renewals have none: there are only 16, and etcd commits those that coincide together.

## The model

Seeds from 10,000,000 have rests, three to five servers, and a drill in which a node falls silent, perhaps with a server or the ledger. 2,100 had no violation. Without `WatchersWake` a silent node is noticed late at seed 10000030.
`WakeIfUngranted` and `RestOnlyIfGranting` had no counterexample in 300 seeds, alone or together, so they are kept on argument: they shorten the time until a poll. The model has no sentinels, claims or uses.
It already had a server's orderly leaving, as the story `ServerLeaves`.

The simulator's seeds from 70,000,000 on make pools of a few nodes rest. Of 2,000 before the bugs were fixed, none failed. Of 3,500 afterwards, on three builds, two failed a check, and neither by a loss or a wrong byte.
One was a needless repair after several lost ledgers, which was not traced. In the other, 70002251 at `2992f7b6`, a miss gave the wrong reason, 0.4 s into the run. That [had been fixed](bugs/evicted-and-called-lost.md#an-earlier-seed) on another branch.

## Figures

`2b6b063d` and `2992f7b6` ran in turns on 32 quiet AMD EPYC cores, with seeds 81, 82 and 83, and both under the later one's benchmark. The very first run waited 15 s for its host, and the others under 3.

| `fleet --rate 25000 --seconds 10 --no-faults` | Before | After |
| --- | --- | --- |
| The meta servers' messages a second, thousands | 113, 113, 112 | 87, 87, 86 |
| Heartbeats and their answers | 19.5 | 7.4 to 7.5 |
| Uses | 22.6, 22.1, 22.1 | 8.4, 8.1, 8.2 |
| The nodes' cores | 9.4, 8.2, 8.7 | 7.7, 7.8, 7.6 |
| The meta servers' | 4.7, 4.4, 4.6 | 3.8, 3.8, 3.7 |
| etcd's | 0.94, 0.85, 0.90 | 0.79, 0.89, 0.86 |
| A read's p50, ms | 2.4, 1.3, 1.8 | 1.2, 1.2, 1.2 |
| Its p99 | 13.3, 7.7, 10.5 | 6.6, 7.1, 6.6 |

No read failed, and the byte hit rate was 1 in all six. What is left is work: lookups are 39,000, and orders and their responses 20,000.

| `wide --seconds 12` | Before | After |
| --- | --- | --- |
| Messages a second before the kills, thousands | 71, 71, 71 | 28, 29, 28 |
| A meta server's share of a core | 0.184, 0.176, 0.178 | 0.102, 0.102, 0.103 |
| The nodes' cores | 1.55, 1.49, 1.48 | 0.85, 0.86, 0.86 |
| Survivors' failed reads when a third die | 0 | 0 |
| Their worst second's p99, ms | 28, 14, 17 | 12, 11, 15 |

**The target of 0.1 is just missed,** and etcd's gain is within the noise. A node has 5.8 heartbeats a second where it had 16, so the idle messages are about 11.5N, and not 4N. Rests and one-way reports were not timed apart. `wide` has few reports, so it shows the rests alone.

**`chat`'s hit rate did not fall.** Its default pool of 16 hosts does not rest, but it no longer gets uses in answer to a report of frequent reads. In [one quiet run](../bench/results/large-614e61ac.txt) of `614e61ac` on the agents' trace, `hit_vs_lru` was 1.86, where `cf6c2b8b` had 1.81.
**But 416 of its 159,099 puts failed, where one had,** nearly all by timing out, and `p99_over_aim` was 4.46 against 3.96. Those are single runs on different machines, with many changes between them, and the cause was [traced later](chats-timed-out-puts.md). A pool that rests has not run `chat`.

## etcd

An idle etcd 3.4 was timed for each kind of call, with 16 servers' cells: one member, 200 calls each, on busy cores.

| Call | etcd's processor time, ms | Each server's calls a second, with three members |
| --- | --- | --- |
| Status, or a read of one cell | 0.9 to 1.1 | 4 for the identity, 2 for the space, 3 for vetting |
| The 16 renewals | 1.6 | |
| The map, of 5 KB | 1.5 | |
| A poll, of 35 cells | 2.4 | 4, and 3 for vetting |
| A renewal | 1.7 | 4 |
| A renewal and a poll in one transaction | 2.6 | |

**The guess that M² was the cost was mostly wrong.** Of about 32 ms a second for each server, 7 grow with the servers' number. The rest is a millisecond for each call, which we take to be etcd's JSON gateway.
Vetting now leaves out the counts of writes, which by this table saves 2 of the 32. Nothing else was built:

- A poll inside the renewal would save 6. It changes `Ledger`, and a server that cannot read would cease to renew by another path than today's.
- Polling half as often would save 7, and add 250 ms to each step of a join, and to a watcher's word.
- Reading only the cells that have changed would not notice a deleted or damaged one.
- gRPC without the gateway is probably the real gain, and needs a library. It was not measured.

## The bugs

Each has a story that failed first.

| Bug | Cause | Fix | Story |
| --- | --- | --- | --- |
| A server whose large writes are lost keeps its shards | Its small renewals arrive. It cannot hand over, since the map is a large write too | After a write with no answer it pads all its transactions to that size, until one is answered. No rule of the protocol changes. A flag in the renewal was dropped on paper: a server that fences on it may have the same fault | `SoIsOneWhoseLargeWritesAreLost` |
| A remove times out if the only holder is back at other servers | It waited for the holder to be silent, though it could pass it by | It goes ahead if no node may have another version | `NorDoesOneThatHasTheOnlyReplica` |
| The audit's `out_of_reach` | The time in which a server heard no node did not count as silence | It counts once another run has answered at the address | `TheTimeInWhichNoNodeRanCountsOnceTheHoldersHaveSuccessors` |
| `disks_crash` | The wait of 11 s began when the shard opened, after the 4 s of gathering | It begins when the shard is assigned | `SoDoesTheTimeInWhichNewServersGatherTheirNodes` |
| `ledger_forgets_no_inventory` | Not the inventory: five roll calls each waited 4 s for the same node | The first waits 3 s, and the others of that run 0.25 s | `ANodeWhoseRollNeverArrivesIsWaitedForOnlyOnce` |
| Reads stop when a ledger is replaced by one with a higher revision | A server took its refused renewal for an expulsion, and under its new id could not poll | It first reads the ledger | `ABackupOfAGenerationThatNobodyRemembersHaltsThePoolUntilItIsRecovered`, once its dice had shifted |

The three scenarios of the audit failed before these fixes, and passed after them with their limits unchanged, in one run each with seed 1. The last took 25 s of its 26, where it had taken 37. Its story's bound was first guessed at 4 s, and is now that of two waits, 6 s: it took 10 to 16 s before, and takes 4.01.
A story also showed that five missed checks of an address took up to 15 s, and not 10: heartbeats come a little early, so a pause of 2 s lasted three of them.
If every server's large writes are lost, the pool now acts as in an outage of the ledger, and so gives no *miss*.

### Not fixed: the only servers left had been expelled

Nodes then have the mark of a view that names none of them, so their votes do not count. An expelled server could poll if the mark said that no member has left since its view.
But the keeper would then have to close every later view by a quorum, for as long as any expelled server may be alive, and removes would hang whenever over three quarters of the nodes died within two hours of one server.
Leaving the dead server in the view has the same price. That trade-off needs the model, and a new field in the mark.
