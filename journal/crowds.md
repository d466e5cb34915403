# Serving a hot object

## The problem

Two holders need 200 read-times to serve 400 readers. And it is not only bursts: with Zipf keys, `kestrel`'s hottest
object draws up to 500 Mbit/s from two links of 100. The baseline, which had nothing for this, had a p99 of 250 ms there
(the deadline), and failed 1.1% of its reads.

## Three ways, all built

Commit `a5c719c` has all three, chosen by the variable `SPREADING`, and `d99d63a` removes the first two.

1. **Balancing only.** Readers split over the two replicas, and avoid the busier.
2. **Whole copies.** Further nodes copy the whole object, and serve it once they have it all. To give this its best chance it
   uses the same tree as the third, and the copies are not entered in the ledger.
3. **Relays.** Further nodes pull only the parts being read, and pass each on as soon as it is checked.

On a sudden crowd (`crowd --readers N --rounds 1`), the time until the last reader has its 4 MB, over one idle read of 0.34 s.
Each is one run, on an 8-core virtual machine:

| Readers | Balancing | Whole copies | Relays |
| --- | --- | --- | --- |
| 10 | 5.2 | 14.7 | 2.4 |
| 25 | 15.3 | 24.3 | the run gave no result |
| 50 | 34.4 | 31.2 | 2.5 |
| 100 | 69.4 | 38.1 | 2.8 |
| 200 | 110.6 | 52.1 | 4.8, out of processors |
| 400 | 206.5 | the run gave no result | 3.8, on 32 cores |

With balancing, the holders' other readers were starved too: their p99 went from 7 ms to 125 ms with 10 readers, and to their
deadline of 2 s with 200. With the other two it stayed under 20 ms up to 100 readers.

On steady uneven traffic (`kestrel --hosts 40 --node-bytes 100000000 --seconds 15`), p99 in ms and failures of 50,000:

| Seed | Balancing | Whole copies | Relays |
| --- | --- | --- | --- |
| 1 | 24.5, 0 | 19.9, 0 | 19.9, 0 |
| 2 | 250, 603 | 19.8, 0 | 19.4, 0 |
| 3 | 25.2, 0 | 18.9, 0 | 19.5, 0 |

Whole copies equal relays here, because in the scaled model a layer is smaller than a part, so a relay ends up with the whole object
anyway. Relays are as good on one and ten times better on the other, and stayed.

## Decisions inside it

- **The node notices, not the meta server.** A warm crowd makes no lookups, but cold or warm, it reaches a holder. So there
  is one detector. It costs each reader of a cold crowd one refused request.
- **A relay is a read-through cache.** The owner tells it only whom to pull from. What to pull comes from the reads that it
  gets, so readers with other prefixes need no bookkeeping at the owner.
- **A tree of two, not a chain.** A chain could approach a ratio of 1, but 200 hops take longer than the read itself at full speed, and one slow
  host delays everyone after it. The chain was not built. A tree costs 2 times 1.16 for whole parts, and measures 2.4.
- **Depth prevents circles.** A relay feeds only deeper ones. The order of creation is not enough, since a node can drop a relay
  and be made one again below its own child.
- **Holders are told that the object is in use**, since relays take away the reads by which they would know.
- **3% of a full node is kept free**, so that a relay never has to evict a replica.
- **Hot means 6% of the link.** With puts paced, p99 was 37.3 ms at 3%, 36.5 at 6%, 39.9 at 12%, and 52.3 with no such hint.

## What went wrong on the way

- The first version finished most of 400 readers in 860 ms and one branch in 1,520 ms, the time that four flows on one holder's link
  would take. Looking at the link and admitting a read were two steps, so threads could admit several at once. They are one step now.
- Patience that grew with a relay's depth was meant to stop a whole branch from giving up when one ancestor stalled. Then reads began to
  be split in two, and the second half waited, in silence, for the relay to get that far. Readers gave up and went back to the holders,
  and the worst ratios rose to between 8 and 12. Now a reader that hears nothing from a filling relay asks it again: an answer shows that it is alive and will see to its own
  source. Depth no longer comes into it.
- With the 4 KB window that puts use, the tree needs a round trip for every 4 KB at every host. Relay pulls get four times that.
- With 400 hosts on one machine the limit is its processors. Waking a relay's local reader for every 64 KB, not every part, and sending
  half a window at a time, took 150 hosts on 8 cores from 4.1 to 3.2, in single noisy runs.
