# Cheap takeovers

## The problem

`fleet --rate 25000` has 600 nodes and 16 meta servers, and kills six nodes and a server. At `9426256b` it [failed 0.48 to 0.74% of reads](where-the-time-goes.md#600-hosts-on-32-cores-with-one-view), nearly all in the three seconds that began with the takeover.
The target is under 0.01%, and a p99 of at most 50 ms in every second.

**The target is met at that rate,** in [three quiet runs of 30 s](where-the-time-goes.md#600-hosts-on-32-cores-with-a-cheap-takeover) at `614e61ac`. They failed 0.002 to 0.008% of reads, and none of a survivor. The worst second's p99 was 22 to 28 ms, where `1a4e36f1` had 250.
That build has other changes too, and the only runs without them [were spoiled](#the-runs). What follows is counted in the simulator, or was seen in a smaller pool on shared cores.

## What each change gains by itself

Each row is a story in `cost_of_takeovers.cc`, with the change and with it taken out.

| Change | Counted | Without | With |
| --- | --- | --- | --- |
| An heir's mirror does not age while it takes over | Lookups sent to 8 nodes in a takeover that is held up, for 20 reads | 136 | 0 |
| Two servers tell a client of a change of members | Maps for 20 clients of 12 servers, at a death; at a return | 223; 220 | At most 60; 60 |
| Three witnesses open a shard, and a node that was current does not answer its sync | Messages between an heir and 120 nodes, for 16 shards | 1,005 | 665 to 732 |
| An inventory's last message has items | Messages for each node, read from the code | 4 | 1 |
| A large pool asks no node while the shard's servers renew | Lookups sent to 130 nodes for one read, with both servers 600 ms late | 260 | 0 |
| A lookup is not repeated once its reader has given up | Lookups for one read of 100 ms, with every server 900 ms late | 6 | 3 |
| Nodes that die together share an entry for their receipts | Entries in a shard's log when eight die | 8 | At most 2 |
| 50 ms between passes over the unsettled entries | An heir's visits to 400 entries, as 120 nodes report one by one | 17,687 to 24,854 | Under 4,000 |

Two more have no figure. A server speaks to 8 nodes a millisecond, and no longer to 32 every 50 µs, so that their answers come at that pace too. That makes each of a takeover's three rounds last 75 ms with 600 nodes, and 250 ms with 2,000.
And a client works out a shard's route when it first needs it, and not all 256 for each map.

## The designs

**The maps were sent, and not fetched.** We had taken the 7,000 to 10,000 maps for fetches, and meant to shrink the map or send deltas. But every server pushed its map to every client that had ever asked for one, and 600 times 15 is 9,000.
A client now follows two members, chosen at random, and the pushes are paced. The field says `once`, so that a client of an earlier release is still told by all.

**Digests were not built.** In `fleet` a node has about two replicas in each shard, and in Kestrel's pool about ten, so an inventory is one small message either way. The cost was the number of round trips, each of which wakes two processes.
A pair of a node and an heir exchanged eleven messages, and now five. A mirror also lacks each object's origin, size, replica set and keeper, so with digests the feed would have to carry those for every put.
They would pay with millions of objects, where [other objections](takeovers-at-size.md#what-was-weighed) hold.

**An epoch's first entry needs three witnesses,** as any other does. The rest get its mark with the request for their inventories, and so before any order. For one round of messages fewer nodes would notice that the ledger had lost that entry.

**An inventory used to end with an empty message,** so that its end followed the drops that its items had caused. The owner now ends it at once, unless it has sent the node any order since it asked. It then waits for the answer to one more.
No story failed without that wait, so `WaitsUntilANodeHasDroppedWhatItsInventoryShowed` was written, which does.

**The canvass fed on slowness.** A client turns to a third server after 62 ms of silence from the standby. That has no index, so it asked all 600 nodes, three times a second, as did the other fourteen. That made every server slower.
The spoiled runs showed it, long after the takeover: 26,730 such questions a second, and up to 256 MB of messages. With over 128 nodes a server now asks only once the shard's owner and standby have both missed three renewals.
That costs about a second when both really die, and 4 s for a client that is cut off from both while they live. A small pool's questions are cheap, so it keeps the old rule, under which such a read succeeds within a second.

| Also weighed | Why not |
| --- | --- |
| Leave the sync to the node's next heartbeat, for four messages | Until then the node tells every server that it holds nothing of any quota |
| Give a dead server's shards to two heirs, and not to ten | Five times fewer pairs, but those two would have half as much load again, and moving it on costs the same messages later |
| Have the third server ask the owner whether it lives | An owner that is slow for the client is slow for it too |
| Fetch a later map at most twice a second | A return makes a map for each server, and a busy client fetched 18 in the simulator. But `heal` already met its target |

## The model

`tests/model/model.cpp` has the three witnesses. It had no violation in 75,000 seeds, of which 50,000 were from 10,000,000 on.

A first form also sent every node a heartbeat with the mark as the shard opened, as the product does. **That failed 2 of 54,000 seeds,** both among the 34,000 from 10,000,000 on, where the unchanged model failed none of 45,000.
In neither trace does an opening seem to matter, so we take them for old gaps that other dice reached. That is not proved. The form that was kept assumes less of the product, and was chosen after these failures.
To get them, pulse each seat where `AdvanceLog` opens the shard, just after `GhostCounts`.

- 10002232: a node is the only witness of a remove, but never finishes its sync. The ledger is wiped while that node is away, and the operator truthfully confirms that no other nodes have *served*. The removed version is proved.
  The model has views in each shard, and leases only for synced nodes. Whether the product can do this was not tried.
- 10032399: a removed version is readable after an operator has kept two nodes of an earlier generation. It was not traced to its end.

Both [were traced later](bugs/two-runs-of-the-model.md), and the product could do both. The model now has that heartbeat.

## The runs

`rangewell-bench fleet --rate 25000 --seconds 30` ran at `d7411c39`, which had the first four changes and the pace. The machine's host took 1,316, 712 and 205 s of processor time from the three runs, and each was overloaded before the kills.
They failed 79%, 72% and 8% of reads, with 365, 132 and 3 late calls and no wrong one. They say nothing of the target. In the third, the takeover's two seconds sent about 1,000 maps, 5,900 inventories and still 39,000 questions to the nodes.

`fleet --hosts 300 --metas 16 --rate 2500 --node-bytes 16MB` ran twice on five cores of a busy machine, with all but the last change. No survivor's read failed. The p99 was 4 to 9 ms before the kills, and 46 and 33 ms in the takeover's worst second.
A profile of the servers showed about 0.9 s of extra processor time for the takeover, in all, with no peak: a quarter of their time was in sending.

`heal --hosts 100 --metas 16 --node-bytes 16MB --rate 2500` ran once there, with every change. No survivor's read failed, and their p99 was 20 ms in the takeover's second and 14 in the return's.
The returning server got its shards in ten steps over 0.7 s, and one put took over 50 ms, namely 160.

**A wrong guess.** The first profile had the servers spinning in passes, for 3 cores. It had been started by a line in a buffered log, and was of the run's end, when every node is stopped. That is how the cost of the passes was found, for deaths as well as inventories.

## What is left

- A takeover among [twelve million objects](compact-entries.md#twelve-million-objects) failed reads for 28 s or more, for [three reasons](slow-heirs.md). `heal`, `rack` and `wide` [fail next to none of the survivors'](where-the-time-goes.md#the-full-rate-and-the-other-large-scenarios).
- The longest turn of a server in a takeover was not measured again.
- Puts that take 320 to 620 ms in a handover were not traced. In the simulator, whose ledger is quick, the slowest took 34 ms. We suspect two things: each old owner releases its shards by its own swap of the one map, and a put's pauses double, up to 300 ms.
- Each old owner tells every node when it gives a shard up, which is 9,000 messages when a server returns.
