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

## What was done about it

Added by the developers. F1, F3 and F4 were fixed. F2 was not: guarantee 8 now says that this work is not cut short. F5 is
unexplained. (Both were dealt with later: see the last section.) Two further auditors, also without the source, repeated the run unchanged on later builds.

## Repeated on build 9909795

By a second auditor, from the documents, the program and the Python client only. `run.sh` was run once, unchanged.

**No check failed in 305,368 recorded calls under 345 faults:** 67 pauses, 56 kills and clean stops, 73 cuts, 142 rounds of
memory damage, 6 of the ledger's disks and 1 drain. The checker caught 12 of 12 doctored records. The load average was 26 to 45
on 32 cores. That is well below run 2's 69 to 160, so this run says little about what failed only there (F3, F5).

| Promise | Checks | Verdict |
| --- | --- | --- |
| G1, B1: all replicas, in different domains | 10 | Held |
| G2: the first put wins | 26,495 | Held |
| G3: whole or absent | 861 | Held |
| G4, B2: exact bytes of one version | 143,527 | Held |
| G5: no old version | 137,180 | Held |
| G6, B4: a miss only with cause | 76,842 | Held |
| G7: a remove takes at most one version | 13,734 | Held |
| G8, B4: ends by its deadline | 305,419 | Held by the checker's rule; **its new figure of 0.2 s was exceeded** (F2) |
| G8: buffers untouched afterwards | 16,019 | Held |
| G9, B4: busy at once | 3,637 | Held: slowest 0.23 s |
| G10, B3, B5: survivors readable after faults | 5,373 | Held |
| README, B3: readable during one failure | 6,810 | Held |
| B3: no surviving replica means a miss | 62 | Held |
| G11, B5: replicas rebuilt | 78 | Held |
| G12: memory freed | 9 | Held |
| Damaged replica; wiped or restored ledger; drain; SECURITY | 3; 4; 1; 13 | Held |

**Promises that changed.** G8 is weaker: it now exempts work on arguments and results, "up to 0.2 s for a million unsorted ranges
or 50,000 keys". Eviction now takes the unread first, and the sizing guide says that an unread object stays for two thirds of a
turnover or more. Eviction order and that figure were not checked; nor was anything else on the first report's list.

### The earlier findings

The three reproductions were run on both builds side by side, at a load average of 22 to 26.

| Finding | 185e908 | 9909795 | Verdict |
| --- | --- | --- | --- |
| F1: repeated ranges, timeout 0.02 s | Success after 0.13 to 2.8 s; a bystander took up to 0.29 s | Timeout after 0.020 to 0.026 s; a bystander up to 0.041 s (one of two timed out) | Fixed |
| F2: huge requests | 50,000 keys: 0.22 s | 0.23 s | Documented, not fixed |
| F3: TLS, 64 threads | 509 of 2,139 failed; worst 0.057 s late | 0 of 2,208; worst 0.021 s late | Fixed as reproduced; not tried at run 2's load |
| F4: TLS, short timeouts | 0 of 100 reads | 98 of 100 | Fixed |
| F5: slow busy, one timeout | No reproduction | Not seen | Still unexplained |

**F2.** In the run, a stat of 50,000 keys ended 0.34 s past its deadline, 4 million strided ranges 0.27 s, and a million unsorted
ranges 0.24 s. The checker passed them: the third is under its 250 ms, and for the others it subtracts heartbeat delay. But that delay is
probably the call's own doing, by holding Python's lock. G8 should give 0.2 s as typical, not as a bound.
The only other call over 0.19 s late (3.0 s) was in a client that the script had paused.

### The replaced flood probe

**It is right, and stricter for each call, but not as strict in one respect.** The old code was not kept; this goes by its record and the first report.

- The old probe was wrong. Its loop did not yield, so no answer could be seen until all 20,000 calls had been made.
- The new one holds every busy to 1 s from its own start, less heartbeat delay. The old one held only the first, to 2 s.
- **The new one no longer requires any busy.** A client with an unbounded queue would pass, and other pools' busy answers would still
  make G9 read "held". It should also assert that a busy arrives before the first call can time out.
- It also records only the busy answers, so the 16,384 calls that time out are not held to their deadline.

Neither gap hid a failure. In this run 3,616 calls were busy, the first 0.60 s into the flood (1.12 s in run 3; the old limit was 2 s),
the slowest in 0.013 s. A separate flood that checks both gaps (`flood2.py`) saw the first busy after 0.44 s, and no call over 0.031 s late.

## Repeated on build b7a037a

By a third auditor, from the documents, the program and the Python client only. `run.sh` and `flood2.py` were each run once, unchanged.
**No check failed in 277,676 recorded calls under 327 faults:** 64 pauses, 54 kills and clean stops, 75 cuts, 127 rounds of memory damage, 6 of the ledger's disks and 1 drain.
The load average was 23 to 51 on 32 cores, well below run 2's 69 to 160. The checker caught 12 of 12 doctored records. guarantees.md is as in build 9909795.

- **Held by the checker's rules (checks):** G1 (10), G2 (22,151), G3 (666), G4 (130,838), G5 (125,099), G6 (66,243), G7 (12,831), G8's deadline (277,718) and buffers (17,833), G9 (3,691), G10 (5,254), G11 (78), G12 (9), and with them B1 to B5.
- **Also held:** readable during one failure (6,125); no surviving replica means a miss (62); damaged replica (3); wiped or restored ledger (4); drain (1); SECURITY (13).
- **Flood, at a load average of 21: both assertions held.** Of 20,000 calls, 3,616 were busy, the first after 0.46 s (none can time out before 2 s). The other 16,384 timed out; no call was over 0.020 s late (allowance 0.25 s). The flood in `run.sh` still lacks both assertions.
- **G8's figure of 0.2 s was exceeded again (F2).** A stat of 50,000 keys ended 0.43 s past its deadline (0.239 s less heartbeat delay; limit 0.25 s), 4 million strided ranges 0.34 s, and a million unsorted ranges 0.23 s. G8 still gives 0.2 s as a bound.
- **Slow busy answers came back (F5), within the rule.** 10 of the evicting pool's 70 busy answers under overload, all to puts of 10 MiB, took 1.0 to 1.5 s (on 9909795, none of 16; slowest 0.25 s). Less heartbeat delay the slowest took 0.93 s (limit 1 s). They fell in the load peak; the cause is not established.
- With TLS, the worst call was 0.20 s late (F3), while the library's threads waited 0.39 s for a core and ran for 0.01 s: the machine's doing. The evicting pool's calls up to 6.0 s late were in a client that the script had paused.

The reproductions of F1 to F4 were not rerun, and the first report's "Not checked" list still stands.

## Repeated on build 2071bdf

By a fourth auditor, without the source or the tests. `run.sh` was run once, unchanged.
**No check failed in 306,484 recorded calls under 362 faults:** 65 pauses, 61 kills and clean stops, 72 cuts, 157 rounds of memory damage, 6 of the ledger's disks and 1 drain.
The load average was 8 to 19 on 32 cores, the lightest so far (run 2: 69 to 160). The checker caught 12 of 12 doctored records.

- **Held by the checker's rules (checks):** G1 (10), G2 (25,399), G3 (484), G4 (149,131), G5 (142,610), G6 (74,415), G7 (13,363), G8's deadline (306,529) and buffers (16,403), G9 (3,625), G10 (5,589), G11 (78), G12 (9), and with them B1 to B5.
- **Also held:** readable during one failure (6,497); no surviving replica means a miss (62); damaged replica (3); wiped or restored ledger (4); drain (1); SECURITY (13).
- **Huge requests still overrun (F2).** A stat of 50,000 keys ended up to 0.246 s past its deadline, a million unsorted ranges 0.161 s (limit 0.25 s). G8 was reworded for this build: its bound of 0.2 s is now an observation, "0.2 to 0.4 s". The last audit saw 0.43 s.
- The evicting pool's 10 calls over 0.1 s late (up to 6.0 s) were all in a client that the script had paused; less heartbeat delay, the worst was 0.011 s.
- **F3 and F5 did not appear:** the worst TLS call was 0.015 s late, and the slowest busy took 0.11 s less heartbeat delay. Both came at higher loads, and only 4 puts were busy (70 last time), so this run does not show that they are fixed.
- Not rerun: `flood2.py` (the flood in `run.sh` lacks its two assertions) and the reproductions of F1 to F4. The first report's "Not checked" list still stands.

## F2 and F5, fixed

Added by the developers, after the fourth audit. No auditor has checked these fixes yet.

### F2: huge calls

Each call below ran with seven timeouts, from 1 ms to 95% of the time that it needs, on a client with one thread, beside a
Python thread that read 8 bytes with a timeout of 5 ms. The figures are the worst, in ms past the deadline, at a load average of
about 45 on 32 cores. "Held" is the longest that the call kept an asyncio loop from running.

| From Python | The call: before | after | The bystander: before | after | Held: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| A list of a million unsorted ranges | 171 | 20 | 189 | 16 | 179 | 13 |
| 4 million strided ranges | 84 | 16 | 97 | 24 | 73 | 2 |
| 4,194,304 unsorted ranges, nearly all repeats | 469 | 39 | 538 | 38 | 446 | 11 |
| As many unsorted ranges, into as many pieces | 633 | 35 | 686 | 31 | 605 | 10 |
| A put of as many pieces | 105 | 18 | 120 | 16 | 118 | 11 |
| A stat of 50,000 absent keys | 206 | 14 | 195 | 10 | 110 | 5 |
| A stat of 50,000 keys that are there | 136 | 25 | 60 | 14 | 147 | 7 |
| A stat of 65,536 keys of 1 KiB | 1,072 | 27 | 1,120 | 25 | 100 | 14 |
| A stat of 128 MiB of attributes | 201 | 23 | 93 | 14 | 124 | 10 |
| A read of 50,000 objects | 261 | 10 | 198 | 10 | 41 | 12 |

From C++, a million unsorted ranges went from 88 to 2 ms late, 4,194,304 from 437 to 25, and 50,000 keys from 69 to 2.

- **Planning** stays on the caller's thread, where it delays nobody, and looks at the clock every 16,384 steps, inside its sorts too.
- **The client's threads** take on 65,536 pieces, 32 objects or 1,024 keys of a call at a time. The price: in a larger stat,
  keys whose meta server is silent can fill the window and keep others from being asked.
- **Python** tries each call as a small one. Past 16,384 steps, or on meeting an iterator, it begins again as a large one, which
  watches the clock, lets other threads run, and under asyncio has a thread of its own. A stat's answers come back in batches.
- **What is left is freeing memory**, hence the limits. Two were wrong guesses at first. A stat had no limit on attributes, and
  500 MiB of them ended 55 ms late. And a stat's keys were thought too few to need the clock, until keys of 1 KiB ended 79 ms late.

Planning and dividing 80 ranges took 430 ns strided, 655 sorted and 1,300 shuffled, and now takes 300, 560 and 1,340. Counting
comparisons in every sort had made the last 1,545, so short sorts are not counted.

### F5: slow "busy"

There were two causes. The audit's own record shows that in the slow seconds the client's one thread ran for about 4% of the time,
and waited for a core for 90%. And a refused put needed that thread very often: it tried every node, six times over, each with a
question to the owner, a new connection and the first bytes. In the simulator, a put into 12 full nodes was refused 66 to 68 times.
Now it gives up after two refusals more than it has replicas, provided that 50 ms have passed since the first.

Ten threads each put 10 MiB twelve times into five nodes of 24 MiB, as in the audit:

| The client | | Stored | Slowest stored | Busy | Slowest busy |
| --- | --- | --- | --- | --- | --- |
| Shares a core with 20 spinning processes (two runs) | before | 120, 119 | 3.4, 2.7 s | 0, 1 | 2.16 s |
| | after | 74, 68 | 0.9, 1.2 s | 46, 52 | 0.73, 0.70 s |
| Is left alone | before | 120 | 1.0 s | 0 | |
| | after | 117 | 1.0 s | 3 | 0.16 s |

So this is a trade: the long search was a queue in disguise, and often found room in the end. Overload is promised to give fast
refusals, and a caller that would rather wait can put again. A thread that gets a twentieth of a core still makes *busy* slow.

## The fifth audit: tokens and TLS everywhere, and relays

A new auditor, again with only the documents and the programs. It turned tokens and TLS on in every pool, and added four: crowds under overlapping faults, changing
every key under load, a rolling upgrade, and host names with a name server that fails. It showed that relays were in use, by reading a hot object 155 times
with all its holders stopped. It also tightened the rule for lateness from 250 ms to the documented 50, and showed that it catches 19 kinds of doctored record or
planted breach.

| Build | Calls | Faults | Wrong, stale or lost | Found |
| --- | --- | --- | --- | --- |
| `82b7427`, the old harness, without and with TLS | 588,914 | 691 | None | F6, F7 |
| `21fedc6` | 432,366 | 433 | None | F8, F9, F10; two calls in the flood |
| `9a8fac4` | 429,165 | 448 | None | The same |
| `2183ffc`, the harness unchanged, beside a build | 412,718 | 448 | None | F11; one call in the flood |
| `bfafdef`, the same | 417,101 | 465 | None | F11 again; the flood |

- **F6.** In a flood of 20,000 reads at paused holders, half were told *busy* only at their deadline. A read that waited too long for its turn now times out.
- **F7.** With TLS, every timeout in that flood was 0.1 to 0.3 s late. We first blamed handshakes crowding one turn of the loop, and mending that halved it. We then
  blamed a thousand reads being woken at once, which was wrong, and that change was dropped. Timing each turn showed the cause: every read had a connection, and
  closing 16,000 took longer than their deadlines took to come. Once 256 requests wait for a silent node, more now wait in the client. The worst is 12 ms.
- **F8.** With TLS and no fault, a large `stat` said that no holder answered. It allowed 500 ms for the checksums, and its own handshakes took longer. Our first
  mend for F7 had made this ten times likelier. Slow holders are now waited for until the deadline.
- **F9 and F10.** With a silent name server, `connect` took 10 s whatever its timeout, and one such name held up the others. Names now get threads that nobody waits for.
  Only the audit tests this.
- **F11, not fixed.** In each of the last two runs, one read of about 7,000 timed out while a single node was paused, though its object had a sound replica. After the
  first we found that a spent retry budget made a read wait for ever on a paused holder, reproduced that, and mended it (`bfafdef`). It then happened again, so that
  was not the whole cause. In the second, the other holder had been killed and restarted 11 s before, and the client may still have been avoiding it. A read does
  not remember, when it starts over, which source it found silent, so it may have chosen the paused one twice. That is a guess. Both runs shared the machine with a build,
  and the runs that did not had no such read.
- **Not fixed: two of the flood's 16,384 timeouts end 0.10 to 0.14 s late**, in each run. With Python's garbage collector off, the worst is 18 ms, so it is probably that.
  In the last run, though, that probe too was 60 ms late once.
  The rule was left as it is, and the audit therefore **does not pass cleanly**.
- **Not fixed:** attributes have only a node's small allowance for keys, so 128 MiB of them make nearly empty nodes evict. The sizing guide now says so.

### Tests that were changed after failing

Each change was checked by someone who had not made it.

| Test | Why it was wrong | The check |
| --- | --- | --- |
| Three in the audit's harness | It missed a pause that it had ordered itself; it doctored a record under the wrong rule; its own attributes evicted its object | As strict |
| `test_damage_to_every_replica...` | A repair can find the second damage before the reader does | Accepted |
| `test_the_metrics_count...` | It expected an object that had been read to be evicted, and failed 15% of runs under load, before this work too | As strict, once it also allowed for random placement |
| `AFloodOfReadsOpensOnly...` | Its limit of 2,048 requests was a guess, below the 2,592 that the design allows | Our replacement, a limit on open connections, was *not* as strict. It now has both |
| `AReadGoesBackToASlowHolder...` | **It was not wrong.** Reads stuck at one node got the client's others refused, and we lengthened its timeouts | Refused. The system was fixed, and the timeouts put back |

Reviews of the fixes found four more defects, all mended. The worst was that a read whose only remaining source was jammed never went back to the others.

## F11 and the flood, explained

Added by the developers. Both guesses above were wrong.

**F11.** The two failed reads had one thing in common that we had overlooked: both accepted expired placements. Such a read never looked its key up again after a silence, in case the meta servers were away. Its old placement named a node that
had since restarted empty, and the paused one, and it went round those two until its deadline. The busy machine had nothing to do with it. A story reproduced it on all eight seeds. The read now asks, and carries on without waiting for the answer (`c9f7799`).

**The flood** was late with the garbage collector off as well, by up to 153 ms. We first blamed jammed reads for looking again too often, and made them look less (`b621484`); three runs in six were still over 50 ms. Then we noticed that reporting a
failure to Python went through a C++ exception and an import, so that timeouts may have come faster than they could be delivered. Without those, the worst of nine runs was 11 ms (`61e5e0e`).

## The sixth audit: bursts of new connections

A new auditor, with the documents and the programs of `3918142`. It ran the old harness and added pools for placement, expired placements, a slow ledger and bursts. **No wrong, stale or lost data in 1,005,507 calls
under 602 faults.** F11 did not return. It found three things that the previous build had too:

| | What happened | What was done |
| --- | --- | --- |
| Reads | With TLS and one holder paused, 45 of 100 simultaneous reads timed out at 2 s | [Handshakes are shared](handshakes.md) |
| Puts | With TLS and no fault, two thirds of 600 simultaneous puts on one thread timed out, up to 79 ms late | The same |
| The ledger | At 0.5 s away it was taken for lost | [Mended](slow-ledger.md#a-ledger-that-is-far) up to about 1 s. Past that it is still so, and the guarantees now say it |

Not fixed, and no promise broken: a put of three quarters of a node's memory, begun just after one that was abandoned, evicted from a full node while others were empty. Probably the abandoned put still counts against those for a second.

The auditor replaced two checks of the old harness after they failed, and corrected five of its own new ones. A reviewer who had written none of them accepted all seven, but would not count one of them as a correction, since its failure was real (the puts above).

| Check | Why it was wrong |
| --- | --- |
| The pool of huge requests | Its own two objects of 192 MiB did not fit a node, so one was evicted, as is allowed. Its nodes are larger now, and it forbids any eviction |
| The flood's limit of 50 ms | The one late call began in a 183 ms pause of Python's garbage collector, which the guarantees exclude. The collector is now off, and the limit the same |

One test of our own changed: `Intake.LongReadsTakeTurns...` spelled out the old limit of 30 ms. A reviewer found that our version had lost the exact boundary, and added a test for it.

### Repeated after the fixes

Each time by a new auditor, with the harness unchanged. It still has the two replaced checks beside their replacements. None of these saw wrong, stale or lost data.

| Build | Calls | Faults | Failed checks |
| --- | --- | --- | --- |
| `4aa706f` | 808,479 | 561 | The old flood, with the collector on: one call. Outside the checks, a few puts said "a server failed" when etcd was only 0.8 s away, which `55a53b9` addresses |
| `55a53b9`, beside 20 cores of simulator | 804,743 | 527 | The old flood: 2,132 calls up to 84 ms late. Four refused puts took 1.3 to 2.3 s to say *busy*. The library's threads were waiting for a core most of that time |
| `eaf8f5d`, on a quiet machine | 829,624 | 562 | The old flood, with the collector on: one call. Its replacement passed |

A ledger behind a link of 200 kbit/s was at times said to have lost its quorum, which misled. The message now names both causes.

## Relays of exact bytes

An auditor added two pools for [the new relays](copies-beside-readers.md), with capped links, flipped bits and replaced keys. On `d322909` it found no wrong answer, and one wrong time: an unread relay stayed up to 50 s and not 40. That was mended.

It replaced one of its own checks after it failed. "Every remove is acknowledged within 25 s" had met takeovers so close together that their documented waits covered the whole time. Another auditor accepted the replacement, and the old check passed on the final code too.

That auditor ran everything on `bd2c06d`, on a quiet machine: **no promise was broken in 861,036 calls under 585 faults.** The old flood check failed again, by one Python read that was 79 ms late, and its replacement passed.

A put of three quarters of a node still evicted from a full node while others were empty, in 9 rounds of 14 (13 before `bd0a21c`). In one of them an acknowledged object lost both replicas, in a pool a third full. Eviction is allowed, but this is poor.
What is left is probably the three draws by which a node is chosen.

## The scheduler, shared memory and shedding

A new auditor wrote a new harness for `53f1e85`: five nodes, three meta servers and three members of etcd on 8 shared cores, in runs of 110 s, with and without
TLS and shared memory, on roomy and full pools. It compared 228 GB of reads byte for byte, in 650,690 calls, while it killed and paused nodes, meta servers, etcd and clients.
It found no wrong, mixed or stale bytes, no put acknowledged without its replicas, and no miss without a cause.

**The deadline was broken in every run.** 495 calls ended over 50 ms late, and the worst by 690 ms. The three runs that had the cores to themselves had 1, 7 and 19 of them.
Most coincide with a measured wait for a processor, or with the auditor's own callback. 104 are unexplained, 99 of them for want of an observer.

- Its first two runs were spoiled, probably because its shell exited while processes were paused. It repeated both with the same seeds.
- A put that timed out retired the old version of its key, whose only holder had been silent for over a lease. The guarantees now say that this can happen.
- It did not test partitions, packet loss, damaged memory, drains, revocation or the engines.

Another auditor repeated two of the runs on `ce6379b`, with the harness and seeds unchanged. In 291,801 calls under 54 faults, only the deadline's check failed. Four large reads ended 65 to 77 ms late, and each had
spent 39 to 117 ms in the harness's own progress callback.
