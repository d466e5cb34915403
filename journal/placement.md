# One replica stays with the writer

## The problem

`kestrel`'s p99 had stayed at 20 ms through [many changes to the order of reads](sharing-links.md#trying-for-less-than-the-links-own-queue). Before designing
anything more, we asked [the model](how-many-relays.md#a-model-to-see-600-hosts) what each cost was worth, by making it free.

| 60 hosts, 20 s: p99 in ms | Kestrel's load | 125 reads/s a host | Round trip 2 ms | Prefixes of 1-100% |
| --- | --- | --- | --- | --- |
| As it was | 20.0 | 29.1 | 31.0 | 36.3 |
| Lookups skip every queue | 20.2 | 28.8 | | 36.4 |
| All small packets skip every queue | 18.0 | 24.2 | | 32.7 |
| One replica always on the writer's host | 18.9 | 25.6 | 24.6 | 34.4 |

We had expected lookups to matter, since three reads in four wait for one, and had sketched a design in which a client guesses the holder from the key and asks
both at once. The second row ended that before it was built. The third is what switches with a priority queue would give, and is not ours to choose.

The last row is. Puts were a quarter of the bytes on the links, and although they give way to reads, they do so only within a round trip. Every serving host
has a node, so half of those bytes never needed to leave. A put's median wait also fell from 49 to 29 ms, which is what we had hoped for from
[a chain](replica-writes.md) and not got. And a host that reads what it wrote uses no link at all, though no scenario has such a pattern.

## Keeping it fair

"Always" is wrong where some hosts write more, as when prompts are processed on a quarter of them. Their nodes would take twice their share or more, and evict that much sooner.

| Rule | |
| --- | --- |
| Compare the rates of writing that nodes report | A second's rate is eight objects, and so mostly noise; smoothed, it lags behind a burst. Not built |
| Compare each node's intake with the pool's mean | A node that cannot take its share, being drained or in a large domain, would put all others ahead for ever. Not built |
| **Compare it with the node that would be chosen otherwise** | Built (`cd6e4f1`) |

Each meta server counts what it has given each node, in units of that node's memory. The writer's node is taken unless it is 10% ahead of the best of three drawn, or 5% fuller.
Servers need not agree, since keys are spread by hash: if each is fair, so is the sum. A lead that is bounded means equal rates in the long run.
`tests/unit/placement_test.cc` has even writers keep a replica over 95% of the time, and no node given 10% over the mean with one writer, a quarter of them, or nodes of two sizes.

A reviewer broke the first version with few large objects: a node that was far ahead pulled up all that were drawn with it, and a lone writer got 4.3 times the mean. It now gets 1.4 times. With two failure domains of
90 and 10 nodes, a lone writer in the large one still gets seven times its neighbours' share, which is about what each node of the small one must take.

In the model the fair rule gives 18.9, 25.3, 24.9 and 34.4 ms, so fairness costs nothing there. A draw now tries nodes blindly, and makes a pass over all of them only if that fails.

## What it costs

- An object's two replicas are no longer independent of its writer: if that host dies, everything it wrote lately is down to one.
- `mixed` is meant to fill half of each link, and would have become easier. Its puts were raised to fill the same share (`5992d9c`). `failover` and `kestrel` offer the same calls as before.

## Repairs

The same choice had sent repairs to the emptiest node, which makes them one at a time. In `failover` that is the node restarted in the turn before, and repair took 18.4 s, twice. Counting
the repairs that a node has waiting (`5fb2ec5`) gave 15.3 and 14.8 s.

## What did not pay

These were trials in the model with the writer's replica in place, and none was committed. They ran for 30 s, in which the program unchanged gave 18.0 ms.

| | p99 ms |
| --- | --- |
| No puts at all, which also stops the hot set from moving | 16.5 |
| TCP keeps its window while idle (`net.ipv4.tcp_slow_start_after_idle=0`) | 17.5 |
| Large reads split four ways, for 27% more requests | 17.7 |
| A reserve of 10% for relays, and a relay for anything read often | 18.0 |
| The same, more eagerly | 18.6 |
