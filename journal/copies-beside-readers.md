# Keeping popular bytes beside their readers

## The problem

On [separate machines](separate-machines.md) a host sustained a third less in a pool of 192 than in one of 12. We had put that down to the small pool's luck, and had tuned only at Kestrel's
own rate. Running [the model](how-many-relays.md#a-model-to-see-600-hosts) faster showed more than luck: at 160 reads a second on each of 192 hosts the p99 was 60 ms, where one reader's link alone explains 35.

So we made each cost free in turn, on 120 hosts of 100 MB at 150 reads a second, for 5 s:

| | p99 ms |
| --- | --- |
| As it was | 37.5 |
| Links send ten times as fast | 33.4 |
| **Links receive ten times as fast** | **19.1** |
| No puts, which also stops the hot set from moving | 26.6 |
| Hot from 3% of a link, not 6% | 41.3 |

The reader's link is the limit, and the only bytes that need not cross it are those already on its host. About a fifth were. Zipf's law says that the 3% of memory kept for relays could hold a third.

[An earlier trial](placement.md#what-did-not-pay) of more relays had gained nothing, and we had concluded that there was nothing there. That was wrong. A relay held whole parts, and in the 1:1000 model
a layer is smaller than a part, so each relay pulled and kept the whole object to serve 30% of it. It had to be read four times to pay for itself.

## What it could be worth

Before building anything we gave the model's load generator a pretended cache of 3% that cost nothing to fill. Here and below, "usual" is 120 hosts at Kestrel's rate for 25 s, "high" is 120 hosts of 100 MB at 150 reads a second
for 10 s, and "mixed" is the usual load with prefixes of 1 to 100%.

| A host keeps an object | Usual: p99 ms | Bytes found on the host | Bytes admitted | High: p99 ms |
| --- | --- | --- | --- | --- |
| As it was | 18.0 | 21% | 4% | 41.8 |
| From its first read | 17.1 | 22% | 80% | 33.5 |
| From its second within about 10 s | 15.8 | 30% | 8% | 28.7 |
| From its first, if the whole pool reads it often | 16.0 | 29% | 2% | 27.0 |

One host sees too few reads to tell a popular object in time. The owner sees everybody's lookups, and picks as well with a quarter of the copies.

## How to fill the copy

| Option | |
| --- | --- |
| The client hands its node what it has just read | No bytes on the link. But the read would wait for that, or the library would copy 47 MB. And a reader could forge bytes that pass a CRC. Not built |
| The read goes through the node | No extra bytes either, but it loses splitting and its choice of source, and would land in the tail. Not built |
| The owner pushes copies to all hosts | Right only if every host reads everything, which a router prevents. Not built |
| **The node pulls it afterwards, giving way to reads** | 2% more bytes on the link. Relays could do this already |

## Part of a part

Relays held whole parts because a residue worked out from a piece and the part's checksum would pass any bytes. But the source has just sent a true residue for everything else in the part. An *excerpt* keeps that beside the bytes. For a read
of fewer bytes, it folds in those that it holds and does not send. No sent byte ever enters a residue, and the wrong way is a planted bug.

If a reader wants more of a part, the relay takes the whole part, so nothing is pulled more than twice. A relay that is filling now tells readers to go elsewhere, where it used to tell them that there was a crowd.

With Kestrel's real sizes a layer spans many parts, and this changes little. It matters for small objects and short ranges, and so for the model. The earlier copies matter at any size.

## What was tried

| p99 in ms | Usual | High | Mixed |
| --- | --- | --- | --- |
| As it was | 18.0 | 41.8 | 33.7 |
| Excerpts; a host's own reads decide | 17.6 | 29.1 | 34.3 |
| And the pool's demand, counted as 50 s of reads (`44c25cc`) | 16.9 | 30.0 | 36.3 |
| Demand as 35 s; such copies fill as gently as puts; growth displaces only idle relays | 16.2 | 29.8 | 34.2 |
| The same, but other hosts are not told of them (`a1dc154`, removed in `fc78e39`) | 16.2 | 29.8 | 34.4 |
| Demand as 20 s | 16.4 | 29.4 | 33.6 |
| **That, after a review's fixes (`8e530b3`)** | **16.5** | **29.6** | **33.8** |

We expected private copies to help, by sparing other hosts from asking relays that had gone. They did nothing. More eagerness helps while there is room, and hurts once the reserve is full.

Mixed prefixes gain nothing: their tail is large reads of cold objects, and their relays soon hold whole parts again.

These trials were not committed, and all were within 2% on the usual load:

- **A reserve of 5 to 8%.** With 200 MB nodes it changes nothing even at 150 reads a second (28.0, 27.7, 28.3 ms). With 100 MB, 6% gains a tenth. It would cost every full node that much memory.
- **Giving a turn on the link back as bytes arrive,** in nine settings. The best gained 2% on the usual load and lost 8% on the high one.
- Smaller probes and windows, and other thresholds for splitting, diverting, heat and cooling.

## Puts on long links

With a round trip of 1.5 ms, as on the separate machines, the p99 at high load was still half as much again. A put's window covers two round trips, which there is 36 KB and not 4, so it no longer gave way. That part of the window now shrinks
as round trips lengthen.

| 96 hosts of 100 MB: p99 ms (median put) | 160 reads/s, 1.5 ms | 83 reads/s, 1.5 ms | 160 reads/s, 0.4 ms | 160 reads/s, 0.1 ms |
| --- | --- | --- | --- | --- |
| A fixed window | 51.1 (58) | 20.9 (33) | 40.2 (63) | 34.7 (73) |
| Judged against the nearest peer's round trip | 41.6 (74) | 19.8 (34) | 35.7 (76) | 34.6 (74) |
| **Against the transfer's own least, if that is longer** | **43.2 (68)** | **20.0 (34)** | **36.1 (74)** | **34.9 (74)** |

The second row is better here, but takes a distant peer for a queue, and would starve puts to it. This was measured only in the model: the kernel that we had cannot delay packets. The second row was not committed.

It has a price that the model does not show. A window cannot tell jitter from a queue, and reads of over 30 ms have windows too. In a reviewer's scratch model of an idle link, the worst of 40 settings fell from 0.50 to 0.32
of the link (1 Gbit/s, a round trip of 0.5 ms, up to 1 ms of jitter). With jitter of twice the round trip, the old window and the new both got only 3 to 15% of 10 Gbit/s.

## On real processes

Three runs each, in turns with `fd47aae`: `kestrel`'s p99 fell from 17.9 to 16.8 ms, which is less than the model's 8%. At 1.8 times the rate it fell from 48-54 to 34-37 ms, and p99.9 from 91-106 to 53-56. Processor time did not change.
`crowd`, once each, gave 3.0 and 2.9 with 6% fewer bytes moved; its bystanders' ratio went from 2.9 to 3.2. `storm` and `full` were no slower. A short `mixed` had a p99 of 6.6 ms before and 6.9 after.

## What went wrong

- Counting demand for every hot object put a relay on most hosts even for tiny reads. A story caught it, and demand now counts only for reads of over 2.5 ms of link. For those, a relay on nearly every host is now intended.
- A reviewer found that a latecomer to a crowd, once sent away by its own filling relay, never went back to it. Crowds of large reads took nearly twice as long.
- A read that its own host refused went onto the link without waiting for a turn. The first fix also gave up the turn after a silence, which let a flood in, and a story caught that.
- A second reviewer found that the same fix made reads wait for the link when all their sources were on their own host.
- The audit found that unread relays stayed up to 50 s, where the documents said 40.

## What it costs

- A remove of a popular object has more nodes to wait for, and waits 11 s if one of them is silent.
- Each pull takes at least a page. Scattered tiny reads can make a relay larger than its object, within the limits on all relays.
- A relay has no marks, so a read of less than it holds costs it a CRC over the rest of those parts.
