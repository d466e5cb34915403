# Two costs that grew with the number of meta servers

Both were invisible with two or three meta servers and a few thousand objects. The scripts in `bench/scaling/` showed them
with 16 and 400,000. The machine was overloaded, and each figure is from one run.

## Every server compacted etcd

In `ledger.py`, etcd's file grew by 26 MB a minute: 106 MB after one, 287 after eight. Its metrics showed why. Each
server asked for a compaction every 30 s. We had assumed that all but one would be told "already done", but each names a
slightly later revision, so all are accepted. One costs a pass over every key, 6.6 s here. So 32 a minute were asked for,
and 52 had been done after nine minutes. The queue, and the history behind it, could only grow.

Now a server compacts only if it moves a mark in etcd that has not moved for a whole period. Weighed and not built: leaving it
to the first member of the pool map, which would make the ledger depend on the layer above; and etcd's own
`--auto-compaction-retention`, which an operator can forget.

Afterwards etcd had done 28 compactions in about 14 minutes, and the file was 158 MB after eight. It was still rising at 13
minutes (200 MB), as were the records, so a level size is not shown. A compaction took 9 s at 500,000 records. If that
is linear, they would queue again from about 1.6 million.

The records rose by 42% with the replicas constant. A guess, not tested: with 1,000-byte objects a node's allowance for
keys runs out at 90% of its arena, below the 95% at which placement calls it full, so writes are not spread evenly.
The guess was right. With objects of two pages the records stayed within 0.5% for 30 minutes, and a node now reports itself as full
when its allowance is.

## A restart of all meta servers took 37.6 s

| Change | Seconds |
| --- | --- |
| None | 37.6 |
| Give up loading a shard that has moved on (and the compaction fix) | 29.0, 21.7 |
| Ask nodes for inventories when all shards are loaded, or once a second | 16.4 |

The first guess was etcd: the first server to return takes all 256 shards, and went on loading them after handing them
over. That was real, but the nodes used more processor time than etcd did (35 s against 29). Shards finished loading further
apart than the 20 ms in which they were gathered, so each cost every node a pass over its 50,000 replicas. Nodes fell
behind and lost their streams, which made for more passes.

The price is that a loaded shard may wait a second for the others. Puts after one server's death took 3.5-3.7 s before,
and 4.0 s after. An index by shard in each node would avoid both, and was not tried: a real node holds about 1,300 replicas.
