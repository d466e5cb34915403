# How many relays a hot object gets

## The problem

On [separate machines](separate-machines.md) the rate that a host could sustain fell as the pool grew, and the bytes moved for each
byte read rose by half. On one machine, `kestrel --hosts 192 --node-bytes 100000000` showed why: **one read in ten was retried**, against
one in a thousand at 120 hosts with twice the memory.

A placement named two holders and two relays, and a reader chose evenly among them. So however many relays there were, the holders kept
half of the load, stayed hot, and went on telling readers so. Each reader that heard it got a relay on its own host. A larger pool has more
objects that are hot for two holders, but a node's reserve for relays stays the same. So relays pushed each other out, readers went on
asking those that had gone, and each was filled again.

## A model, to see 600 hosts

No machine that we had could carry 600 capped hosts, so `rangewell-model` plays Kestrel's load on the real roles in the simulator, with
links that queue and TCP's first windows. Processors are free in it, and nothing is lost. Before we trusted it, it matched:

| | Real | Model |
| --- | --- | --- |
| Retries a read, 192 hosts of 100 MB | 0.098 | 0.090 |
| p99 at 120 hosts, ms | 21.9 | 19.4 |
| p99 on 48 machines at 105 reads/s each (model: 110, round trip 2.5 ms), before the last change below | 56 | 55 |

Its first version tried to keep arenas untouched by not writing zeros, and ran out of memory all the same. Now all nodes' arenas are one
piece of memory, and every object is zeros. 600 hosts take ten minutes for 20 s.

## What changed

The first four are `74f8381`, whose parent has the old way, and the fifth is `6397b51`.

1. **A relay stands for the others.** A placement says how many relays there are, and those that it names are chosen that much more often.
   Every source then gets the same share, so the holders cool.
2. **Heat alone adds relays slowly,** and not for a reader whose placement is out of date. A reader that is *turned away* still gets one at once, so
   crowds are as before (48 hosts: 2.53 idle reads, against 2.51).
3. **A host that keeps reading a hot object gets its own relay,** since that spares its link, which is what limits the p99.
4. **A source that says it lacks the object is struck** from the cached placement.
5. **A relay that nobody waits for displaces only idle ones.** We first left this out, and separate machines still showed 0.03 to 0.1 retries a read:
   the third change filled the reserve by itself.

| Model: p99 / p99.9 in ms (retries a read) | Before | With 1-4 |
| --- | --- | --- |
| 120 hosts, 50 s | 19.4 / 28.0 (0.000) | 19.6 / 29.0 (0.000) |
| 192 hosts, 12 s | 19.9 / 29.0 (0.001) | 20.9 / 30.6 (0.001) |
| 192 hosts of 100 MB | 24.8 / 40.0 (0.090) | 19.9 / 29.5 (0.003) |
| **600 hosts** | **31.4 / 57.1 (0.073)** | **22.0 / 32.1 (0.000)** |
| 192 hosts, 125 reads/s each, round trip 1.5 ms | 162 / 250, 297 failures | 57 / 100, 1 failure |

So where there was room for a relay on every host, the old way was 1 to 5% better, because it got there sooner. We took that loss.

| Model | 48 hosts of 100 MB, 110 reads/s, round trip 2.5 ms | 64 hosts |
| --- | --- | --- |
| 1-4; "keeps reading" is 4 reads in about 10 s | 55.4 | 19.9 |
| With 5 | 45.8 | 19.9 |
| With 5; 3 reads (**chosen**) | 46.7 | 19.8 |
| With 5; 2.2 reads | 47.4 | 19.6 |
| With 5; a reserve of 6% | 42.7 | |

Without the third change, p99 at 120 hosts was 21.8 against 20.4. A larger reserve would cost every full node 3% more of its memory.

## What is left

Even in the model a small pool sustains more for each host. With a round trip of 1.5 ms, p99 at 125 reads a second was 32 ms on 12 hosts, 44 on 48 and 57 on
192 (before change 5). A sixth of the reads of 12 hosts find a replica on their own host, and Zipf's law over fewer objects puts more on the few that are
relayed everywhere. Both spare the link, and neither is a cost that grows in Rangewell. We did not separate them by experiment.

A reviewer then found that a client on a host with no node, reading often, had a relay made on a random node every few reads. Change 3 now applies only to the
reader's own host.
