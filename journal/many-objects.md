# Millions of small objects

**The problem.** Three faults had one cause: nothing had been tried with many more objects than Kestrel's 385,000. A node whose inventory outgrew one frame could never attach again. Enough small objects filled etcd,
which then refused even beats, so the pool stopped for good. And versions chosen to collide froze a node's hash table.

## The choices

- **The inventory is streamed,** a batch at a time, and the owner acknowledges each before the next is sent. So neither side holds more than a batch, and pulses pass between them.
- **Records have a budget:** 60% of the quota that etcd itself reports. Past it, the namespace with the most records loses those that have gone unused for longest. Estimates can be wrong and compaction lags, so puts are also refused as *busy* between 75% and 90% of etcd's measured use.
  The script that used to stop a pool now stores 138,713 objects in its small ledger, is then told *busy*, and another tenant carries on.
- **Tables that a peer can key are trees.** A keyed hash would also have stopped the collisions. But a hash table of millions stalls its thread while it grows, and a tree has no bad input and no key to keep.

## The first attempt at five million failed

With the three fixes in, we filled a pool and killed one of its four meta servers. Every survivor was then expelled, one after another. Several steps walked all of a server's entries at once: describing a shard, marking a node as down, and the periodic
review. Freeing a lost shard's entries took 11 s. A server that stalls misses its beats, and its shards then land on the next one, which stalls in turn.

We had looked only for limits of size. The limit was time: no step may take longer as the pool holds more. Reviews now work in slices, counts are kept as entries change, and a mirror's feed is subscribed to only when it is needed.

## What an independent attack found

- With a million objects, killing a node stopped puts for 55 s. Every entry that waited for a repair was looked at twice a second. They now take turns, and in the same run the median put stayed at 2 to 8 ms, with one timeout.
- After a takeover, records were evicted in the order of their keys. Each now has a sequence number.
- A burst of history lowered the budget at once, so a tenant with 32 objects evicted 1,000 of another's. The budget now falls only after 20 s of compaction have not helped, and the same script evicted none.

A second attack found two more. Time in which etcd was paused counted towards those 20 s, so three compactions must now have ended too. And a member that came back from a pause applied what it had missed faster than it compacted, outgrew a quota of 64 MiB,
and raised the alarm that stops all of etcd's writes, for good. The meta servers now defragment such a member and clear the alarm. We have tried that only with small quotas and one meta server.

The first also suspected, and could not show with 900,000 objects, that a spare could outlast its 3 s while a very long review is under way. That is not fixed.

## The figures

One run of `bench/scaling/many_keys.py`, on 32 cores that were busy with other work, is in [scaling.md](../docs/scaling.md#how-many-objects-a-pool-can-hold). No key was lost and no repair was started. But a takeover took 52 s, where 400,000 objects take 2.4 s.
We did not profile that.
