# Slow lookups, and why `starved` collapsed

## The problem

`starved` served 10% of its reads in the shortage, where its processors should have served about 44% ([the run](timing-one-view.md#one-run-of-each-large-scenario)). 173,000 reads timed out, each after work had been done for it.

## Reproducing it

All runs here are on 8 Intel cores of a busy machine. **A quarter of the scenario does not collapse.**

| `starved` with | Hits before | In the shortage | Timeouts |
| --- | --- | --- | --- |
| `--scale 0.25 --metas 16 --node-bytes 32MB --seconds 36` | 100% | 67%, and it recovers in 0.25 s | 967 |
| `--hosts 150 --metas 4 --rate 19000 --node-bytes 32MB --seconds 24 --warm-up 3` | 83% | 54% | 241 |
| **`--hosts 400 --metas 8 --rate 16000 --node-bytes 12MB --seconds 30 --warm-up 3`** | 52%, 55%, 54% | **22%, 21%, 21%** | 22,287, 22,901, 23,693 |

So it takes many clients for each meta server's share of a processor. A server is one thread, and a fair scheduler gives it no more than any of the 800 others. The last row is the trial below.
It has more hosts for each core than the whole scenario, but the same signs: it is overloaded beforehand, and a seventh of the reads in the shortage time out.

## Where the work went

[A patch](slow-lookups-counts.patch) counted in the clients, and has the switches that are named below. For each second:

| | Before the shortage | In it |
| --- | --- | --- |
| Lookups sent to owners | 9,346 | 6,467 |
| To standbys | 878 | **4,216** |
| To third servers | 5 | **1,426** |
| Answers that gave a placement or a miss | 9,335 | 4,471 |
| Maps fetched | 166 | 1,277 |
| Reads with a lookup, admitted as one of the two that always are | 7,269 | 3,920 |
| Admitted beyond those | 2,183 | 2,829 |

The meta servers were asked more in the shortage than before it, and under two fifths of that was of use. There were two causes.

1. **A lookup was hedged for free after 150 ms.** That is meant for a dead server. Once all servers were that late, nearly every lookup was sent twice, and then to a third, which kept them that late.
2. **Admission took the queue for distance.** It never keeps waits below 1.25 times a lone read's, unless the client's own threads lag. They hardly did. But a lone read waited behind 399 other clients' lookups, so the limit rose with the queue.

## The change

Both needed to tell an overload from a fault or a distance. **The servers count as overloaded for a second after two different ones have each taken 150 ms over a lookup.** One server's fault cannot cause that. Meanwhile:

- a hedge that has no budget waits for the lookup's own timeout of 500 ms;
- a read that needs a lookup gets no allowance for a lone read's wait, and only one such read is always admitted. Reads with a cached placement are admitted as before.

The machine's noise moves the hits before the shortage from 41% to 85%, so compare runs that are alike in that column.

| | Hits before, % | In the shortage | Hits and fair misses | Puts stored | Timeouts | Lookups a second |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 52, 55, 54 | 22, 21, 21 | 38, 30, 39 | 32, 27, 31 | 22,287, 22,901, 23,693 | 11,000, 10,900, 10,100 |
| Only the hedges (`o`) | 66, 65, 85 | 33, 34, 46 | 49, 49, 59 | 37, 35, 49 | 13,635, 13,258, 12,092 | 7,800, 7,800, 8,000 |
| Only no allowance, for any call (`u`) | 59 | 27 | 45 | 39 | 13,329 | 10,200 |
| **Both, as built** | 69, 63 | **44, 42** | 61, 55 | 51, 46 | **2,801, 4,194** | 8,100, 7,700 |

The story `ButFewAreHedgedWhileAllServersAreThatSlow` sent 400 lookups for 200 reads without the first, and sends at most 210.
Without the second, `OneReadAtATimeJoinsTheQueuesOfOverloadedMetaServers` had ten reads waiting.
