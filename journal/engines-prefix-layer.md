# The prefix layer

`rangewell.kv` has to find the longest stored prefix of a prompt in a store that knows only keys. The figures here are
from `bench/engines/replay_trace.py` on Mooncake's synthetic trace (3,993 requests, 121,877 blocks, 43,924 distinct) at
64 KiB a block, on four nodes with 2 replicas.

## What an object is

| | Keys looked up a request | Puts a request | MB stored | MB read |
| --- | --- | --- | --- | --- |
| One object a block, stopping at the first miss | 20.47 | 11.00 | 2,879 | 5,109.4 |
| One whole object a request, found through a free index | 0.45 | 0.95 | 7,603 | 5,246.3 |
| A request's new blocks, keyed by the first (chosen) | 1.43 | 0.95 | 2,879 | 5,108.8 |

All three found the 77,953 blocks that an ideal cache finds. Whole objects lose on what they store, 2.6 times as much.
They read only 3% more, because this trace mostly reuses nearly all of an earlier request.

A `save` that matched again would double the lookups, and miss the aim of a tenth of the per-block count. So `save` takes
the request's match. A stale match is safe: a put that hears "exists" matches on from there, and a lost parent costs hits.

## A match asks the meta servers, not the client's cache

The first version passed `accept_expired` to its lookups, to ride through outages. Reading the client showed that with
this flag a stat is answered from the cache first, which hears nothing of evictions. A save would then skip an object
that had gone. A match needs a round trip anyway, for the key that misses, so the others now travel with that one, and
the cache is used only for keys whose lookup failed. A test fails if the flag is put back.

`stat_many` raises if any key is unavailable, which threw away the good objects before it. That is why `stat_each` exists.

## Parents should outlive their children

Nodes evict by recency. An engine that holds a prefix itself never reads it from the pool, so it ages while its
continuations are written. I expected that to cost many hits, and had each save read one byte of every object before it.
Below, the pool holds a quarter of the data (4 x 344 MiB), and the engine has an LRU of its own. Each figure is one run.

| Engine's own blocks | Measure | Never touch | Touch all (chosen) | Touch those not just loaded |
| --- | --- | --- | --- | --- |
| 0 | blocks found | 57,392; 56,652; 55,710 | 55,627; 55,997; 55,538 | 56,181; 56,132 |
| 4,000 | blocks found | 27,466; 27,647; 27,715 | 26,980; 27,558; 27,955 | 27,896; 28,195 |
| 20,000 | blocks stored | 69,960 | 64,798 | 64,435 |

The guess was wrong for this trace: touching found no more blocks, and with no engine cache perhaps 1-2% fewer, which is
within the spread of the runs. Where the engine holds more than the pool, the pool found nothing that the engine lacked
either way, but touching saved 7% of the writes, since evicted parents were not stored again. It stays for that, and
because without it a shared first object does get evicted under its children
(`test_a_parent_that_is_never_loaded_outlives_its_children`). Leaving out what was just loaded may be 1% better, but
needs state shared between loads and saves. The replay has one engine; hits between several were not measured.

## A failed load

A read of several objects fails whole, and doesn't say for which. `load` then reads them one by one, and keeps those
before the first failure. That can read bytes twice, but only after a failure.

## Do the tests notice?

With the version left out of reads, 4 of the 26 tests in `tests/cluster/test_kv.py` failed. Without the touch, 1 did, and
with cached lookups, 1.
