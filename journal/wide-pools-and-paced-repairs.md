# Wide pools, and paced repairs

## The problem

A meta server took 0.096 of a core with 600 nodes, which pointed to 0.25 with 2,000. In `wide` and `outage`, reads failed at the moment when repairs began. `failover` took 19 to 27 s to repair,
a status request held a server's thread for 20 ms, and healthy nodes were said to keep failing their copies.

## Where a server's time goes

`perf` on `wide --hosts 400`, on 4 shared cores. That pool never settled, so this is a server under churn, and not at rest.

| Share | Where |
| --- | --- |
| 47% | The kernel: 30 in sending, and about 7 in opening and closing the connections that check addresses |
| 18% | `malloc` and protobuf |
| 21% | The server's own code, with no function over 1.5% |
| 11% | The ledger's threads, mostly parsing JSON |

The guess was that the passes over all nodes were the cost. At that size they are not: it is one exchange with each node each second. A slower heartbeat would cut that, but a node refuses
other owners only while the last heartbeat's confirmation runs, which is 1.75 s. So that was not tried.

## What changed

| Change | What it removes |
| --- | --- |
| The part of a heartbeat that all nodes share is made four times a second | About 40 allocations in each heartbeat |
| A standby no longer tells its owners which nodes it hears, since renewals do | 30 messages a second of 8 bytes for each node, and as many passes. No story needed it |
| A list of heard nodes is sorted, and taken in once however many servers send it | A tree of all nodes for each other member, at each poll |
| A shard that has every node in its view skips its passes until one comes or goes, and a closed view is looked at when it is due | Four passes in each tick, and one for each view at 20 Hz |
| Nodes that say the same of the pool are counted together | A pass over all nodes for each one that joins or leaves |
| The census runs in steps of 0.5 ms, and the answer waits for it | A stall of 20 ms. Its share of the thread is 5%, as before |
| While the ledger is down, a client asks all servers for the map at most four times a second | A round of maps for nearly every absent key |

## Repairs

| Change | Why |
| --- | --- |
| The pool has 64 copies that are under 100 ms old, in place of scattering their starts over up to 3 s | The scatter went by one node's replicas, so 667 small nodes' 7,000 repairs began within 75 ms, and one large node's idled for seconds. It also shuffled the order of use. When processors are short, copies end later, so fewer begin |
| The 6 s of grace count from the first missed heartbeat | A silent node got 9 s. The cost is that a cut of 4 to 7 s may now begin some needless copies |
| A node says why a copy failed | A cancelled copy no longer counts against it, and one that found no room causes no warning |
| A slow node hands its whole queue back, and one quick copy does not clear it | With the first two changes, `RepairsDoNotWaitForEverForASlowEmptyNode` failed on one seed. Handing all back did not mend that: a trial cleared the node, which was then given another 14 s of work |

In `failover` a node's loss leaves 2,860 objects, or 450 MB, to copy in the 9 s after the grace. That is 70% of what the reads leave free on the other 15 links.

A view that is not yet closed was at first looked at ever more rarely. A remove was then refused for up to a second after it had closed, which a story caught.

## Figures

One run each, with seed 1, on an otherwise idle 32-core AMD machine, with all the changes together. `outage` and `failover` ran side by side, on 22 and 10 cores. `lookups` had 2 rounds of 4 s.
**The earlier code was not run there, so what each change gains by itself is not known.** Only the fields in `bench/results/paced-repairs.jsonl` were kept.

| Scenario | Measured | Target |
| --- | --- | --- |
| `outage` | None of 264,367 reads of survivors failed, with a p99 of 15.6 ms. Puts resumed after 0.2 s. No warning about copies | Met |
| `failover` | No failure, and an affected p99 of 36 ms. Puts were out for 2.3 to 2.8 s when a meta server failed | Met |
| | 4.4 s when a node was paused. The cause is not established | **Missed** |
| | Repairs took 18.7, 18.3 and 19.3 s | **Missed**: the copying takes 12 to 13 s |
| `lookups` | 96,000 a core-second, and four servers gave 2.9 times one. Nothing was done for it | **Missed** |
| `wide --seconds 30` | Stopped after 120 s with no result, having used 21 cores on average. Whether the pool ever served is not known | **Not shown** |

On shared cores that lost a quarter of their time to the host, `outage --hosts 20` and `failover` were overloaded from their first second, before these changes. 18% and 60% of reads failed, and 2 and 68 calls were late.

## Not tried

- Two copies at once on a node. It makes one at a time, and its link idles while it fetches a manifest and asks to shed.
- Fewer checks of addresses, which are 50 new connections a second at each server.
- Sending only differences in renewals. While servers disagree, as when a large pool starts, each renewal lists every node.
