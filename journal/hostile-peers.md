# Treating every peer as hostile

**The problem.** Someone read commit `1b230a6` as an attacker would, and wrote a script for each of eight holes. All worked on a pool
with tokens. A stranger could read every namespace; a token could crash a meta server, stop the pool's puts, or empty every node
with 45 bytes. Tokens had been designed to answer "who may?", and nobody had asked "how much?".

**The choice.** Close each hole's class with one mechanism that later code cannot go round, instead of patching the eight instances.

**The figure.** Looking for the classes turned up six more holes. Of the 28 cases in `tests/security` that concern the servers,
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

## What went wrong

- Making `PUBLISH` check the digest broke drains, which use the same order as a roll call. Four of the simulator's stories caught it.
- A seed then reported that a draining node "dropped its replica for no reason". The trace showed a correct drop, and then a reader who
  found another replica damaged before the checker's next look. The checker dated that loss from when the bit was flipped, and was corrected.

## Repeating it

```sh
.venv/bin/pytest tests/security
```

To see the tests fail, copy `tests/security` into a built checkout of `1b230a6`, and run the same command there.
