# Independent audit of Rangewell, build 185e908

Made from the documents, the program and the Python client only.

**No wrong, stale or lost data was seen in 780,656 recorded calls under 859 faults. The deadline promise is broken.**
Two other promises failed once, in a load peak, for a cause not established.

## What was done

`run.sh KIT_DIR` runs eight pools side by side (3 minutes, about 5 cores) and prints a verdict per promise. Each has 5 nodes,
3 meta servers, 3 etcd members (one pool uses SQLite) and 1 to 5 client processes. Every server has its own network namespace and address.

| Pool | Faults |
| --- | --- |
| nodes | Nodes killed, paused, cut off (wholly, one way, from meta servers only); both holders killed or silent |
| metas | One or all meta servers killed or paused; one cut off; etcd's quorum lost; all of etcd and the meta servers killed |
| ledger | An etcd member with an old and an empty disk; the ledger wiped; restored with and without `init --replace` |
| relay | 200 Mbit/s links, crowds on a key that is rewritten; relays cut off, paused, damaged, killed (7,298 relay reads) |
| evict | Small nodes, overload, bits flipped in every node, random faults, clients killed and paused |
| tls | Tokens and TLS: access, revocation, damage, drain, faults |
| storm | Up to eight overlapping faults, each too short to excuse a miss |
| edge | Huge requests, floods, a stalled writer, silent holders while all meta servers restart |

| Run | Pools | Calls | Faults | Load average, 32 cores | Failed |
| --- | --- | --- | --- | --- | --- |
| 1 | first six | 241,851 | 219 | 14 to 37 | nothing (busy not yet exercised) |
| 2 | eight | 253,852 | 305 | 69 to 160 | G8, G9, "stays readable" |
| 3 | eight | 284,953 | 335 | 64 to 100 | G8 |

Faults: 171 pauses, 128 kills, 158 cuts, 375 rounds of memory damage, 18 of the ledger's disks, 9 drains and clean stops.
The checker recomputes each read's bytes from the puts, and orders calls by one clock. A call is *late* if it ends 250 ms past its
deadline, less the delay of its process's 10 ms heartbeat; that rule was set before any record was checked, and not changed.
**The checker can fail:** in each run it caught 12 of 12 doctored records (wrong bit, shifted range, short read, old version,
read after remove, false miss, second winner, late call, and others).

## Promises and verdicts

G is a number in guarantees.md. B1 to B5 are the brief's five promises, in order. Counts are over all three runs.

| Promise | Checks | Verdict |
| --- | --- | --- |
| G1, B1: acknowledged only with all replicas complete, in different domains | 30 probes | Held |
| G2: the first put wins; false and busy change nothing | 63,342 | Held |
| G3: a put of unknown outcome is whole or absent | 2,518 | Held |
| G4, B2: exact bytes of one version; announced progress is final | 370,201 | Held |
| G5: no old version after a remove or replacement | 353,998 | Held |
| G6, B4: a miss only with cause | 186,929 | Held |
| G7: a remove takes at most one version | 35,993 | Held |
| G8, B4: every call ends by its deadline | 780,791 | **Broken**: 57 late (F1, F3). None hung |
| G8: buffers are untouched once a call has returned | 51,754 | Held |
| G9, B4: past a limit, busy at once | 3,764 | **Failed in run 2** (F5, and one faulty probe); held in run 3 |
| G10, B3, B5: survivors are readable after faults; nothing confirmed is lost; nothing removed returns | 13,765 | Held |
| README, B3: survivors stay readable during one failure | 11,830 | **One timeout in run 2** (F5) |
| B3: no surviving replica means a miss | 186 | Held |
| G11, B5: replicas are rebuilt; a returning node or etcd member rejoins | 203 | Held: whole within 22 s |
| G12: memory is freed, also a stalled writer's | 24 | Held |
| A damaged replica: served from another, else corrupt | 8 probes | Held |
| A wiped or restored ledger: a new pool begins | 12 | Held: 14 to 18 s |
| A drain loses nothing | 3 | Held |
| SECURITY: rights, namespaces, foreign secret or authority, revocation, no open listening | 39 | Held |

## Findings

FINDINGS.md has the details and reproductions.

1. **F1, deadline.** `read(k, [(0, 1 << 20)] * 1024, timeout=0.02)` returns success after 0.25 to 7 s, with no fault.
   It also holds up other calls on that client thread.
2. **F2, deadline, minor.** Millions of ranges, or a stat of 50,000 keys, cost 0.07 to 0.2 s of processor time whatever the timeout.
3. **F3, deadline.** With TLS on a loaded machine, 53 small calls ended up to 1.0 s late. Handshakes are the likely cause; the machine's share is unknown.
4. **F4, no written promise.** With TLS, a client whose timeouts are shorter than a handshake never gets a connection: 0 of 100 reads.
5. **F5, unexplained.** In run 2's load peak, 11 busy answers took 1.0 to 1.6 s, and one 1 s read of a surviving object timed out.

**One probe was replaced after it failed, and nobody else has checked the change yet.** Run 2's flood started 20,000 asyncio calls
without yielding, and timed the first busy from the start of the flood, so it measured its own loop (4.6 s; limit 2 s). It now yields
every 100 calls, and holds each busy to 1 s from its own start. The only other changes for run 3 were diagnostics.

## Not checked

- Packet loss, delay and reordering (this kernel has no netem); clocks that drift; real power loss; more than one machine.
- The failure table's exact times; limits other than calls in flight and node memory; eviction order.
- Misses and losses in the evicting pool, where any miss is allowed. Elsewhere, misses are excused around declared
  double failures and ledger wipes, apart from directed probes.
- A single etcd member's voting with an old disk: only that the pool's answers stayed right.
- Rotating secrets and certificates, impostors, floods of handshakes, what travels on the wire, the status page.
- A full rolling upgrade; the C++ API; `rangewell.kv` and vLLM (engines.md); performance figures; deployment files and alerts.
