# What a full node keeps

**The problem.** The [first policy](eviction.md), S3-FIFO, evicted objects that were being read. One with 300 reads a second went
after 14 s because relays had taken its reads, and large writes pushed out one with 85. It also knew nothing of chains, in which
losing one object strands all that follow.

**The choice.** LRU, in which a parent gets a lead over its children, use at any copy counts, and whatever is read twice a second is passed over.

**The figure.** With spares shed and memory at 8% of the data, it hits 0.479 of the agents' trace, against 0.431 for the old policy and
0.461 for plain LRU. On the synthetic trace the three are level (0.198, 0.199, 0.195).

## The trials

They ran in a model of 16 nodes that each evict alone, with the real rule of placement and no delays. Commit `d1e0468` has the model
and every policy, and `526c9d4` removes them. All rows are in `bench/results/eviction-trials-d1e0468.txt`.

```sh
git checkout d1e0468 && make && cmake --build build --target rangewell-eviction-trials
build/bin/rangewell-eviction-trials agent_trace.jsonl s3,0.1,0,-1 s3long,0.1,0,-1 lru,0.1,0,-1 lru,0.1,0,0.1
```

| Share of blocks hit, at memory of | Synthetic, 2% | 8% | 32% | Agents, 2% | 8% | 32% |
| --- | --- | --- | --- | --- | --- | --- |
| One ideal LRU, two replicas | 0.037 | 0.130 | 0.343 | 0.023 | 0.244 | 0.836 |
| One ideal LRU, one replica | 0.075 | 0.209 | 0.503 | 0.077 | 0.560 | 0.912 |
| The old policy, with no shedding | 0.042 | 0.132 | 0.350 | 0.024 | 0.232 | 0.784 |
| The rest shed. S3-FIFO, probation of a tenth | 0.037 | 0.149 | 0.461 | 0.017 | 0.098 | 0.471 |
| S3-FIFO, probation of two thirds | 0.063 | 0.199 | 0.485 | 0.049 | 0.431 | 0.873 |
| LRU | 0.064 | 0.195 | 0.478 | 0.047 | 0.461 | 0.894 |
| LRU, and a save touches its chain | 0.064 | 0.195 | 0.480 | 0.050 | 0.479 | 0.900 |
| **The same, with a lead of a tenth for each doubling of followers** | 0.066 | 0.198 | 0.483 | 0.051 | 0.479 | 0.902 |
| A lead of 0.02, and kept while idle for less than its last 16 reads spanned | 0.065 | 0.197 | 0.479 | 0.050 | 0.435 | 0.891 |
| A lead of 0.02, and a lead of 0.3 for each of its first three reads | 0.065 | 0.197 | 0.483 | 0.054 | 0.491 | 0.887 |
| A lead of 0.02, and the copy is kept by the node whose next victim is oldest | 0.065 | 0.196 | 0.480 | 0.051 | 0.483 | 0.899 |

- **S3-FIFO's short probation is ruinous for agents.** A prompt must survive until its first reuse, and then every part of it is reused.
- **The lead buys almost no hits.** We expected it to. The touch is what matters. The lead stays because nodes evict at slightly different
  ages, so without it a parent does not reliably outlive children on other nodes. It began at 0.05. With that, the simulator's story
  `AParentOutlivesItsChildren` failed on 2 seeds of 8, on nodes that hold 20 objects. It is still a tendency, and not a guarantee.
- **Judging "being read" by an object's own rhythm** needs no unit of time, which is why we wanted it. It cost 9% of the agents' hits, since
  finished chats stayed for 16 of their gaps. So the rule is in seconds: a count of reads that fades over 2 s must be 4 or more.
- **LRU gave up something that S3-FIFO had.** A first read used to be safe after 60% of the memory had been written, whatever else was read. It is now
  tested at 50%, and an object that was read once no longer outlives any flood of puts.
- **A lead for reads** gains 3% in one cell and loses 2% in another. By arithmetic, it would also evict `kestrel`'s new objects before their first read.

## Use at every copy

The owner used to touch holders when a lookup showed relays, which happens once a lease. Now nodes report their reads, with counts. To forward
each report at once would cost about a message for each read in a large pool, so the owner gathers them, and hands them over in answer to the
holder's own next report. A node reports whenever it has taken in a 32nd of its memory, so a pool that turns over in a second exchanges
uses every 30 ms, and Kestrel's does so with the pulse. A repair's read is not a use.

## Long chains

A save used to read one byte of every object before it. It now sends one message to each owner, and waits for none. A failed load used to be
retried an object at a time, and is now halved. A match that has followed 16 unseen objects asks for every block in growing windows: a chat of 100
objects takes at most 19 round trips instead of 101. We first began that after 3 objects, which broke the rule that a short chain wastes no lookup.

**Not solved:** a read still sends a request for each object. On the agents' trace a hit had 11.6 objects on 5.3 holders, and took 14.7 requests.

## Placement

Three random draws all land on full nodes 12% of the time even when half of the pool is empty, and the put then evicts. Now, if nodes with room have
a third of the memory, only they are drawn. With less, the old rule stands, so one empty node still gets at most about three times its share.
