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
It has more hosts for each core than the whole scenario, but the same signs: it is overloaded beforehand, and 5% of all its reads time out, where 6% did.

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

The first row has the worst runs before the shortage, and the machine may have been busier during them, which would flatter the change. The timeouts and the lookups say more than the hits do.
As a share of the hits before, those in the shortage were 37 to 42% as it was, 50 to 55% with the hedges, and 64 to 67% with both. The shortage leaves 68% of the cores.

**The target of 55% is still missed in this trial,** which serves under 70% with all its cores.

## What it costs elsewhere

`97b29f29` against `d5758b97`, in turns on the same cores.

| | Before | After |
| --- | --- | --- |
| `tight --seconds 10 --warm-up 1 --rate 16000`, seeds 1 and 2: answered; late | 95%, 80%; 0, 2 | 92%, 80%; 0, 0 |
| `overload --puts --capacity 9000 --seconds 24`: `goodput_ratio` at 1, 2 and 4 times. That capacity is about half the true one | 1.00, 1.66, 1.93 | 1.00, 1.67, 1.98 |
| `kestrel --scale 0.25 --seconds 16 --warm-up 3`: p99, ms; failures | 18.4; 0 | 18.7; 0 |
| `failover --seconds 95`: failed reads; affected p99, ms; longest put outage, s | 7; 31.1; 2.8 | 4; 32.1; 4.5 |
| `chat --no-faults --node-bytes 24MB` on the agents' trace, which overloads 8 cores: failed puts | 776, 660 | 479, 306 |

These are too few runs to show a difference of a few per cent. Puts make no lookups, and `failover`'s outage has been 2.6 to 4.3 s in earlier runs.

**If a server falls silent during an overload,** a client with no hedge to spare turns to the standby after 500 ms, and not 150. That happens once for each silence.
A client whose own link or process holds two lookups up for 150 ms takes that for an overload too.

## Wrong guesses

- **That relays were the waste.** Clients still asked for 200 to 280 a second in the shortage, since their own threads did not lag. With nearly none, the hits were 48 to 53% of those before, which is no better than with the hedges alone.
- **That readers polled for objects that were being put.** That was under 25 lookups a second.
- **That servers lost their shards.** In the logs of ten runs, none moved after the pool's first five seconds.
- **That the allowance could simply go.** `ADistantPoolIsUsedFullyAgainAfterAStall` shows what it is for. Without it, and with one read always admitted, timeouts fell to 1,870, but a distant pool would be refused for ever after one stall.
- **That the usual wait could set the hedge's delay, with no limit.** Not built: one slow server of two would then get no timely hedge.

## What stands in the way

A profile of the shortage, with no free hedges (`ha`) and the old admission, in per cent of the five cores:

| | All | Outside the kernel | Sending | Receiving | Sleeping and waking | Connecting |
| --- | --- | --- | --- | --- | --- | --- |
| Clients | 37.8 | 20.6 | 6.0 | 2.1 | 4.2 | 2.5 |
| Nodes | 36.0 | 22.6 | 6.4 | 1.1 | 2.8 | 1.0 |
| Meta servers | 17.4 | 11.3 | 4.3 | 0.8 | 0.2 | 0.1 |
| etcd | 5.7 | | | | | |

The cores are never idle, and no function outside the kernel has over 1.5% in any role. What is left is the cost of a call.

- **Refused puts become misses.** About half are stored, and the scenario goes on to read the rest. So 13 to 16% of the reads in the shortage are fair misses, and more afterwards. This trial's hot set turns over in 10 s, and the whole scenario's in 26.
- **`recovery_s` means nothing in a pool that is overloaded beforehand.** It waits for a p99 of 50 ms, which such a pool did not have before the shortage either. It was 0.5 to 1 s or over 9 s here, with and without the change.
- **Late calls remain:** 5 and 1 with the change, and 3, 7 and 69 without. With the change, none was due after the warm-up. Those that were looked at came in the load's first second.
- **A busy client still hedges much.** One hedge covers all the lookups that meet the same silence. With 100 lookups a second at two servers that stood still together, a client sent 1.75 for each read, where it had sent 1.96.
- **A server answers lookups whose reads have ended,** since a lookup names no deadline.
