# Takeovers that no call waits for

## The problem

With 2 million objects, puts stalled for 3.5 s after a meta server was killed, and for 7 s after it came back. Both grew with the objects, and the target is 3 s at any size.
Reading the code gave three causes, each of which makes a call wait for work that is in proportion to the shard.

1. **Changes waited for whole inventories.** Only puts of new keys went on. A remove, a put of a key that the mirror listed, and every put that the kill had left in doubt waited until its holders had listed everything.
2. **A standby's copy of a shard shared one queue with the changes to other shards.** After a takeover every server copies shards to new standbys, which already stand by for others of its shards. A put waits for its standby, and so
   waited behind 117,000 keys at 30 million objects. After 200 ms the standby was dropped from the view, and had to copy again.
3. **Every node listed as fast as it could.** One turn of the server's loop took 1,024 items from each, and a put needs four turns.

## What was weighed

| Design | Why not |
| --- | --- |
| No inventory at all for a node that kept its lease: it replays what changed since a point that the mirror is known to have | It needs numbered events on every stream, a journal on the node, and the full inventory as a fallback. That is a second way to learn the same thing |
| Compare digests of each node's part of each shard, and list only what differs | At 30,000 puts a second nearly every pair of node and shard differs at any moment, so it needs buckets and their memory |
| Let a node list before it joins a view, so that it never holds up a change | A tombstone can then be logged between a node's listing a key and its lease. Two such races were found on paper in minutes |

## What was built

- **The owner asks about one key.** A copy counts as heard of when its node has listed *that copy*, and not only when the node has listed everything. A call on a key with other copies makes the owner ask their nodes for just that item.
  The answer goes through the same code as any item. Drops go to a node that is still listing. This relies on a node making each inventory message when it sends it, in order with its responses.
- **A copy of a shard is a cursor,** and takes only the room that changes leave: 256 entries an answer. The queue no longer holds every key as a string, and the numbering that told one copy's changes from another's is gone.
- **Two inventory messages at a time,** for the whole server. The first has only 32 items, since it cannot be put off.
- **A smaller entry:** the digest is inline, the manifest is its bytes, and the tree holds 16 bytes for each and not 32.

## What was measured

These figures are of all the day's changes together, from `8291244` to `06aa7d1`, so they do not say what this design gains by itself.
`many --objects 1000000 --rate 10000 --seconds 40` ran three times on each, in turns, on 32 cores. [Every run](round-figures-06aa7d1.md) is recorded.

| | Before | After |
| --- | --- | --- |
| Put outage after the kill, s | 3.13, 3.83, 2.60 | 2.82, 2.55, 2.61 |
| Put outage after the return | none | none |
| Failed puts | 2, 2, 0 | 1, 1, 0 |
| Failed reads, of 400,000 | 0, 663, 0 | 0, 0, 0 |
| The worst second's p99, ms | 57, 250, 55 | 40, 23, 29 |
| Puts a second, closed loop | 23,760, 22,640, 27,140 | 44,820, 41,470, 40,580 |
| Bytes for each object beyond its own | 6,732, 6,729, 6,713 | 2,217, 2,200, 2,214 |
| Objects held at the end | 0.68 million | 1.45 million |

The old build had no stall at the return either, so this run does not reproduce the 7 s above, which came from 8 shared cores.
That the outage no longer grows with the objects is not shown: a run with 5 million was stopped after 300 s with no result, and 30 million were not tried.

## A node that can never finish its inventory

After a cold takeover such a node may hold any key, so it blocked its shard for good. The old design had not had this fault.

The first attempt left it out of the view from its second broken stream, and let it back when a stream had lasted for 6 s, doubling each time. Every such try blocks the shard for another 11 s, and on a link that only drops large packets
the first try came before the node had even become absent. So it now has to get through a whole *trial* inventory, outside the view, whose items are ignored. That needs no timer, and never blocks anything.
Two breaks were too few: a link with 1.8 s of delay broke twice by chance, and cost its node a lease.

## Wrong guesses on the way

- A new field in the middle of `Unheard` shifted a positional initialiser, and no repaired log ever reopened. Fifty stories failed at once.
- Making every repair of a log wait 1 s for nodes that redial let a sleeper count as long back when it dropped its shard. It now waits only if a node is down.
