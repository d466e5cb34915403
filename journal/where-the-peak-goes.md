# Where the p99 at peak goes

## The problem

At 200 reads a second on each host, `kestrel`'s p99 was about 60 ms, where an ideal queue gives 24. At `e734e1f`, on 32 quiet cores, a run of 24 s gave 62.8, and 278 reads failed. Its seconds show three things:

| Seconds | p99 of each, ms | |
| --- | --- | --- |
| 0 to 3 | 54 to 61 | Relays are still being made |
| 4 to 11 | 39 to 47 | Steady |
| 18 and 19 | 250 | Repairs, 6 s after the kill. All the failures |

**The roofline.** Reads are 79% of a link, and a third of their bytes are local, which leaves 53%. That is the ideal queue's load. Puts add 13%, relays 3%, and acknowledgements about 3%, so each link is 72% full, *in both directions*.
Repairs add as much as puts do. The host whose node was killed has nothing local, so its link is 80 to 90% full from reads alone.

## Making each cost free

`rangewell-model` took a minute for 32 hosts and six for 60. So we wrote a sketch of the same load in 137 lines, at the level of TCP segments, which takes 4 s (`tests/sim/load/sketch.cpp` in `2eb5e894`).
It gave a median of 10.7 ms, a p99 of 59 and a median put of 122, where real processes gave 9.9, 63 and 112. Every run, with one seed, is in `bench/results/peak-sketch.txt` and `peak-model.jsonl`.

| p99 in ms | Sketch, 60 hosts, with the kill | Model, 32 hosts |
| --- | --- | --- |
| As it was | 59.4 | 43.4 |
| Puts take no link | 42.6 | 33.9 |
| Relays fill for nothing | 47.4 | 41.6 |
| Small packets skip the sender's queue; the receiver's; both | 48.8; 50.5 | both: 32.6 |
| The reader knows every source's queue | 53.9 | |
| Twice the credit | 56.3 | |
| No slow start | 56.9 | |
| No kill | 57.4 | |
| No lookups | 57.6 | |

No one cost has it all. Puts are the largest, although they give way. Next, requests and acknowledgements wait behind data in four queues for each round trip.

## Designs, in the sketch

These ran for 40 s, each alone.

| | p99 ms | |
| --- | --- | --- |
| As it was | 56.8 | |
| A relay fills after the read that asked for it | 55.0 | **Kept** |
| And gives way as puts do | 50.9 | Built. No further gain in the model or on real processes |
| Credit grows with a read's wait | 52.9 | **Kept** |
| A fixed credit of 8 ms; of 16 | 74.5; 53.5 | 18 ms costs the usual load 0.3 ms |
| A node declines from 4 ms of queue, not 8 | 50.9 | Worse on real processes, where a node overestimates its queue |
| A node keeps only two segments in its host's queue | 46.7 | Not built. It needs word of each segment's departure. At real size a socket's share of that queue is far shorter already |
| Puts have a least window of 2 KiB, or sleep | 52.2, 52.5 | Puts take 40% longer. That floor matters only in the 1:1000 model |
| 6% of memory for relays, not 3 | 54.8 | |
| Chunks of 14, 20 or 64 KiB | 66.4, 60.9, 63.0 | |

With the best of those together the sketch gave 43.7. On top of them, reading *through* the new relay gave 40.8, and 34.7 with 6% of memory and more eagerness. That is the next thing to build. It puts the owner and a second process in the read's way,
so it needs its own answer to a silent one. Displacing relays by expected reads, in place of idleness, lost 1 ms at peak and gained 0.5 at the usual load.

## On real processes

`kestrel --hosts 60 --rate 12000 --seconds 24` at `574b19c`, which has a switch for each, once each on 24 quiet cores. A smaller pool ran on the other 8, which was a mistake: it lagged too much to show anything, and it slowed these runs too.
Rows after the first fill relays afterwards and gently, from reads of 1 ms, with a credit of 8 ms plus twice the usual lateness, unless they say otherwise.

| | p99 | Mean p99 of seconds 4 to 11 | After the kill | Failures |
| --- | --- | --- | --- | --- |
| As it was | 71.8 | 44.3 | 144 | 1,193 |
| All of that | 55.4 | 39.5 | 68 | 495 |
| Fills afterwards, but not gently | 53.3 | 39.4 | 63 | 214 |
| Fills gently, but beside the read | 54.3 | 39.4 | 64 | 282 |
| Relays from reads of 2.5 ms, as before | 52.5 | 39.5 | 61 | 200 |
| More eager relays | 57.8 | 40.6 | 70 | 550 |
| Declines from 5 ms; from 3 | 57.3; 61.3 | 39.1; 41.5 | 73; 80 | 579; 594 |
| A fixed credit of 12 ms; of 18 | 56.7; 53.4 | 38.6; 39.4 | 70; 62 | 240; 221 |
| A credit from 12 ms up to 40 | 51.6 | 39.6 | 59 | 99 |

Either way of keeping a fill from its own read gains the same 5 ms, so we kept the one that is a line of code. A larger credit matters only around the kill.

In the model, with 32 hosts at 220 reads a second and a node killed, the p99 was 174 ms and 341 reads failed. A credit that grows with the wait gave 130 and 59, and one that grows with the lateness 136 and 76.
Lateness is the worse signal, since a link that is short of credit also seems slower. The rule that was kept goes by the first in line, so that a new read does not shrink the credit again.

**Resting between repairs** for twice their length gave 119 and 86 there. `3e451103` has a node rest 25 ms for each read that it declined during a copy. It is not in the system: `failover` already misses its time for repairs,
and we had no run to show what resting would add to that.

## A rack

`rack --seconds 40` ran at its full size twice. Survivors' p99 was 17 to 20 ms before the loss and about 30 to 40 during it. But it was 132 and 150 ms some 3 s after the loss, and about 100 just after the return. Those are the moments when shards change hands.
The model, in which processors are free, has no such seconds on 32 hosts. Reading the code, we found that a meta server gave its clients 1 ms of each turn of its loop, however long the nodes' messages made the turn.
They now get as long as the other work took, up to 20 ms. That this was the cause is a guess from those two facts.

## The result

One run each, on 32 quiet cores ([every run](../bench/results/peak-986d80af.txt)). The builds differ by other changes too.

| | `e734e1f` | `986d80af` | Target |
| --- | --- | --- | --- |
| Peak, 24 s: p99 | 75.8, and 62.8 earlier | 53.0 | 45, **missed** |
| After the kill | 114.5, and 81.9 | 61.1 | 50, **missed** |
| Failures, of 287,530 | 1,197, and 278 | 80 | 28, **missed** |
| Usual load, 12 s: p99; after the kill | 21.6; 22.8 | 21.2; 23.3 | 17, **missed** |
| `zones`, 8 s: p99 | 27.1 | 26.6 | |
| `storm`, 2 s: reads a second | 22,680 | **20,880** | |

The host took 4% of the processors in the old build's run at peak, so its earlier run is the fairer one. The two seconds of repairs still have a p99 of 83 and 88 ms, and the steady ones 38 to 44.
At the usual load both builds had one second of 33 to 36 ms, two seconds after the kill, which we have not explained. The others had 19 to 22.

**No run of full length counts.** Those that we made had warnings, since the host took 18 to 46% of the processors. In them `kestrel` failed 4 to 10% of its reads, and `rack` 36%, with one late call. The old build did not run beside them.
So what the meta server's change gains in `rack` is not known.

Small runs of `crowd`, `limp` and `chat` on a busy machine, one each, were within a tenth of `e734e1f` on their main figures. `mixed --chains` had a ratio of 7.9 against 5.6 there, but a p99 of 4.3 ms against 4.7 in the model.
In the model `zones` was unchanged, and with a paused node the affected p99 was 43 ms against 38. Those builds differ by other changes too (`bench/results/reads-first.txt`).
