# Chains and fresh objects

**The problem.** In a review, 0.8% of chains failed beside a paused and a killed node, and 2% of fresh objects were missed. The scenarios `chains` and `fresh` were written to show both.
The figures are from four cores of a busy machine. Neither scenario was run at full size. "Before" is `e734e1f`.

## Fresh objects

No acknowledged object was ever missed. At peak load a put's p99 is about 130 ms, since puts give way to reads, so a read that comes 100 ms after the put began is sometimes first.
Faster puts would cost reads their p99. Instead the owner remembers for a second which keys it has chosen nodes for, and says so with the miss. A read then asks again every 10 ms, for 125 ms or half its time.

| `fresh --hosts 10 --seconds 12 --node-bytes 60MB`, seeds 1 and 2 | Before | After |
| --- | --- | --- |
| Fresh reads that missed, of about 500 | 4.3%, 2.2% | 0, 0 |
| Their p99 in ms, which leaves misses out | 57, 53 | 80, 46 |

The cost is that a miss takes up to 125 ms in the second after a writer has died. Stats, reads that name a version and reads with `fail_fast` do not wait, and so neither does the prefix layer.
Holding the lookup at the owner would spare the polling, but would hold up the other keys of its batch.

## Chains

A chain of 300 objects of 8 KB took about 60 ms of processor time in all, or 200 µs an object, where its bytes need 21 ms of the link. With processors to spare none of 575 failed.
With too few, chains failed even with no fault. Two things were changed:

- **Lookups go ahead, 128 at a time.** After the first 32 objects, each used to be looked up alone, when its turn came.
- **A chain leaves a silent node in a sixth of its remaining time,** though never before twice the usual lateness. Where chunks were usually 25 ms late, it waited 194 ms of its 250
  (`AChainLeavesASilentNodeInGoodTimeEvenInASlowPool`, which failed first). Single reads keep the longer wait, since asking twice would feed an overload.

| `chains --hosts 5 --rate 6 --seconds 20`, all three at once beside a busy thread on each core | Failed, of 125 and 117 | p99, ms |
| --- | --- | --- |
| Before | 2, 4 | 250, 252 |
| Lookups ahead, with [the cheaper deadlines](cheaper-deadlines.md) | 0, 0 | 75, 151 |
| The shorter wait too | 0, 0 | 123, 114 |

So the shorter wait shows its worth only in the scheduler's test. The first two changes were not timed apart. With spare processors the median chain went from 18.6 ms to 17.9.
