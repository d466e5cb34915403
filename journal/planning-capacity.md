# Foretelling the hit rate of another size

**The problem.** `status` advised a size from the age at which objects were evicted. Two loads that both hit 50% got the same advice, a disk some thousand times the memory, though twice the memory took one to 95% and left the other at 51%.

**The choice.** Each meta server keeps a sample of its keys, chosen by hash, in the order of their use (`meta/reuse/key_stack`). That is the spatial sampling of Waldspurger and others' SHARDS. [The manual](../docs/capacity.md) has the result.

| Question | Chosen | Weighed, and not built |
| --- | --- | --- |
| Who sees every use? | The key's owner. Nodes already report reads to it, and now add the bytes | Clients would need a new message, and old ones would be missed. A node does not see a key come back on another |
| What is a miss? | A put | A lookup that misses. It has no size, a chain's reader stops at its first, and one request may make several |
| Objects or bytes? | The hit rate is in bytes, and depths are in keys | Depths in bytes need the bytes that the index holds, which nothing counts. The index knows its number of keys |
| A model of eviction? | None. The present rate is measured, and the sample only gives the differences from it | Simulating spares, leads and disks. The number of objects that the pool really holds takes them all in |
| The stack | One vector, which is searched. It has at most 32,768 keys, and a large pool samples few of its uses | A tree of counts. The search was not timed |

## Runs

`bench/scaling/capacity.py`, once each, on a machine that was also compiling. A trace's pool has 8% of its distinct bytes at size 1. Each row is one pool: its real hit rate in the latter half of the requests, and what it foretold.

| Load | Size | Real | Foretold: half | The same | Twice | Four times | No limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `returning` | 0.5 | 0.233 | 0.121 | 0.238 | 0.478 | 0.935 | 0.975 |
| | 1 | 0.496 | 0.240 | 0.496 | 0.964 | 0.975 | 0.975 |
| | 2 | 0.953 | 0.404 | 0.938 | 0.975 | 0.975 | 0.975 |
| `one-off` | 0.5 | 0.503 | 0.410 | 0.498 | 0.498 | 0.498 | 0.498 |
| | 1 | 0.503 | 0.491 | 0.498 | 0.498 | 0.498 | 0.498 |
| | 2 | 0.503 | 0.498 | 0.498 | 0.498 | 0.498 | 0.498 |
| Synthetic, blocks | 0.5 | 0.176 | 0.105 | 0.184 | 0.281 | 0.447 | 0.806 |
| | 1 | 0.282 | 0.190 | 0.287 | 0.451 | 0.629 | 0.806 |
| | 2 | 0.458 | 0.285 | 0.456 | 0.633 | 0.772 | 0.807 |
| Synthetic, `kv` | 0.5 | 0.167 | 0.093 | 0.176 | 0.272 | 0.444 | 0.824 |
| | 1 | 0.276 | 0.179 | 0.279 | 0.443 | 0.598 | 0.822 |
| | 2 | 0.449 | 0.293 | 0.444 | 0.608 | 0.737 | 0.818 |
| Agents, `kv` | 0.5 | 0.149 | 0.046 | 0.180 | 0.407 | 0.731 | 0.969 |
| | 1 | 0.360 | 0.146 | 0.413 | 0.718 | 0.880 | 0.968 |
| | 2 | 0.700 | 0.326 | 0.727 | 0.902 | 0.936 | 0.965 |
| Agents, blocks | 0.5 | 0.157 | 0.095 | 0.192 | 0.458 | 0.777 | 0.956 |
| | 1 | 0.419 | 0.206 | 0.475 | 0.784 | 0.915 | 0.959 |
| | 2 | 0.754 | 0.466 | 0.780 | 0.913 | 0.944 | 0.957 |

Every forecast for twice the size that has a real run is within 5 points, the worst by 4.7. The worst for half is 9 points too low, from the `returning` pool that holds nearly everything.
The agents' *present* rate is 3 to 6 points above the real one. It is measured, so that is probably the difference between the two windows.

## Wrong guesses

- **A byte first weighed the square of those before it.** The synthetic trace's hit rate rises all the way, so the present rate was 6 points above that of the latter half: 0.335 against 0.269. The forecasts agreed with the next pool's own figure, so only the window was at fault.
  The weight is now linear. That was chosen on the synthetic trace, and the agents' trace had not then been run to its end.
- **A touch first counted as a use.** `rangewell.kv` touches a chain as it loads it, and that reaches the owner a second before the node's report of the read. So every read seemed shallow, and half the memory was foretold to cost nothing: 0.334 against a real 0.165.
  A touch now moves its key, but the key keeps the deepest gap since its last read.
