# Treating every peer as hostile

**The problem.** Someone read commit `1b230a6` as an attacker would, and wrote a script for each of eight holes. All worked on a pool
with tokens. A stranger could read every namespace; a token could crash a meta server, stop the pool's puts, or empty every node
with 45 bytes. Tokens had been designed to answer "who may?", and nobody had asked "how much?".

**The choice.** Close each hole's class with one mechanism that later code cannot go round, instead of patching the eight instances.

**The figure.** Looking for the classes turned up six more holes. Of the first 28 cases in `tests/security` that concern the servers,
25 fail on `1b230a6`; the other three check that address translation still works.

| Attack | At `1b230a6` | Mechanism | Was it among the eight? |
| --- | --- | --- | --- |
| Pass a handshake on from a stopped server's port | Gets a server's rights | The proof names the server | Yes |
| The same, after giving the port back to its owner | Gets the caller's rights | The proof says how long it has listened | No |
| One frame of empty items | 1,500 MiB | Limits on fields, checked on the bytes | Yes |
| 60 frames of 4 MiB that never end | 502 MiB | `Budget` | No |
| Small requests for large answers, never read | 753 MiB | `Budget`, and no reading while answers wait | No |
| Every connection that a server can have | Nobody else gets in | `Budget` | No |
| A padded `Spread` or `Commit` | Nodes are cut off; the ledger stops | Limits, and encoding afresh | Yes |
| A record over etcd's limit, without padding | All puts stop, and `/readyz` says 200 | The group is halved; a stall is reported | Half |
| Commit a version again during its drop | The meta server dies | Entries have serial numbers | Yes |
| Many keys on one empty replica | Each keeps 4 MiB | `PUBLISH` checks key and digest | Yes |
| 500 empty objects with 256 KiB of attributes | 141 MiB | `Budget` | No |
| A write's header alone | Every object evicted | Pages follow the bytes | Yes |
| A writer or reader that stalls | Others' puts refused until its deadline, up to 10 minutes | Preemption | No |
| The status page without a token | Hot objects, and a hash of their namespace | Filtered by the token | Yes |

## Options that were weighed

None of the losers here was built, so they have no numbers or commits.

**The handshake.** Putting both socket addresses into the proof fails behind any address translation. A list of allowed names on each
server works, but breaks every Kubernetes service until someone configures it. A MAC on every frame would still let the go-between read the
answers, and with encryption it is TLS. So the server signs its advertised address, and the dialer compares. A load balancer then looks
exactly like the attacker, and gets the same treatment: the dialer goes to the advertised address, which it had to be able to reach anyway.

The address alone was not enough. The attacker holds the port, so it decides when the real server can restart: it can accept a
caller, release the port, and pass the handshake to the port's rightful owner. Hence the age of the listener. A stale DNS name for a live
server still defeats both, and only TLS helps.

**Limits.** A limit on each type's length is not enough: an honest commit may have 4 MiB of checksums, and 4 MiB of empty holders parse into two
million strings. Options in the `.proto` file would be the natural place for limits, but the lite runtime, which the client needs, has no descriptors. So the limits are a
table in C++. The compiler asks for a rule for each type, and a unit test reads the descriptors and asks for a limit on each field.
Unknown fields that have a length are refused, which means that servers must be upgraded before clients.

**Stalled transfers.** A fixed share of a node would forbid an object of over half a node, even with a single tenant. A timeout on silence is beaten by sending a
byte now and then. Counting pins by tenant would put a lock into every read. Preemption costs a read one stored pointer, and does its work only after a
write has found no room. That write may be refused once, and the client's retry gets the memory.

**Quotas on stored bytes** were left out. They change what is evicted, and so the hit rate, which is a decision for whoever runs the pool.

## A hostile tenant in the simulator

Random bytes seldom get a put through, so the servers' older fuzzer never reached these states. The hostile tenant draws each field from a few values,
which makes its messages refer to each other. It runs in a quarter of the seeds and in a story, and `tenant_fuzz` lets libFuzzer steer it. Four
bugs were planted to test it: holes 3, 6 and 7, and a missing check of namespaces. It missed hole 7 at first, because it hardly ever announced a
huge write and then sent a byte. Now it catches all four. It has not found a hole by itself: 200,000 fuzzed inputs passed, on code in which a reader then found the following.

## What a second attacker found

Someone who had not written the code then attacked a running pool, with the source. None of this read or changed another namespace's data.

| Attack | Effect | Now |
| --- | --- | --- |
| Two objects with one version, both relayed | A node wrote out of bounds, and died | A relay is shared only if key and manifest agree |
| Begin many empty writes, then seal each with 256 KiB of attributes | All evicted, all puts refused, 169 MiB | The share is checked when memory is added, not only at the start; 39 MiB |
| One receipt sent 10 s late | The node thought its link slow, and refused 200 of 200 reads of another tenant | The node no longer says "busy" on that estimate, and one receipt can move it only so far |
| Nine bytes of a TLS hello, on 4,096 connections | 340 MiB | The announced length is limited; 45 MiB |
| Relays of objects that are all attributes | 115 MiB | Charged to the namespace; 63 MiB |
| A flood of commits that name no replica | Another tenant's puts took 2 s | Namespaces take turns in the queue; 20 to 80 ms |
| Costly requests, 64 to a turn | Another's lookup went from 0.25 to 11 ms | A turn also ends on the clock; 1 ms |
| Strangers, where open files are limited to 1,024 | New clients locked out for 5 s | Their cap follows that limit |
| Bad UTF-8; receipts that are never read | The log, or a buffer, grew | `bytes` fields; no receipt while 4 KiB wait |

The first is the same mistake as holes 3 and 6: the servers took a version to be unique, and a writer chooses it. We had fixed two places and
thought the class closed. The second is hole 7's mistake again, in the memory outside the arena.

## What it costs

Nothing that these runs can resolve. Other work was landing at the same time, so "after" is `c8eb862` with the commit "Share a meta server's time among
tokens" added: all the checks on a read, and none of the new arena or scheduler. It lacks the fixes in the last table. The builds took turns on a quiet 32-core machine, with tokens.
The runs are in [bench/results/hostile-peers.jsonl](../bench/results/hostile-peers.jsonl).

| | `1b230a6` | After |
| --- | --- | --- |
| `storm`, thousands of reads/s | 44.7, 43.4, 40.0, 40.5, 42.5 | 43.6, 42.0, 41.4, 42.3, 43.1 |
| `storm`, p99 in ms | 19.9, 19.7, 21.8, 22.0, 21.5 | 20.4, 20.5, 21.3, 20.1, 21.6 |
| `kestrel` at a fifth of its size and without its fault, p99 in ms | 17.4, 17.1, 16.6 | 16.8, 16.7, 16.8 |
| The same, p99 of puts in ms | 122, 95, 102 | 101, 96, 92 |
| The same, CPU-seconds per GB | 22.2, 18.4, 19.3 | 20.0, 27.0, 19.6 |

The first comparison was with `7cd6922`, and showed `storm` a tenth slower (38.0 to 40.2 thousand, against 41.6 to 45.8). That commit also has the arena of
slabs, which is why the comparison was repeated without it.

## What went wrong

- Making `PUBLISH` check the digest broke drains, which use the same order as a roll call. Four of the simulator's stories caught it.
- A seed then reported that a draining node "dropped its replica for no reason". The trace showed a correct drop, and then a reader who
  found another replica damaged before the checker's next look. The checker dated that loss from when the bit was flipped, and was corrected.
- A stalled ledger first made puts fail at once. About one seed in a thousand then failed just after an outage, while the last attempt was still waiting out
  its timeout. Counting the stall only from when beats landed again left one seed in 30,000. Now a put is told to try again, with the reason.
- When namespaces got slabs of their own, one stalled page in each slab kept a whole node from others, and was too small to be preempted. A hold now weighs at least a slab.
- One story in 30 ended with a replica left over. It was sealed and within its deadline: the test's tenant had been destroyed before its withdrawals went out.

## Repeating it

```sh
.venv/bin/pytest tests/security
.venv/bin/python tests/planted/plant.py hostile
build/bin/rangewell-bench storm --tokens --seconds 2 --rounds 1
build/bin/rangewell-bench kestrel --tokens --scale 0.2 --no-faults --warm-up 3 --seconds 4
```

To see the tests fail, copy `tests/security` into a built checkout of `1b230a6`, and run the first command there.
