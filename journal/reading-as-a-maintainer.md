# Reading the code as its next maintainer

Several people wrote Rangewell in a hurry, so one who had written none of it followed a read and a put from the API to the
socket. The questions were: does the way double back, does a file hold two ideas, has logic grown a thread or a clock,
does a library do this already, and what is dead?

Read in full, before the last work on speed: `src/{base,access,ledger,meta,monitor,launch,cli,client,transfer,wire}`.
Read in part: `src/node`, `src/io`,
the Python binding and the replay engine. The rest of `bench/`, the engine connectors and the tests got only the tools
below.

## How we knew that nothing changed

The simulator ends by printing a hash of all that happened. `rangewell-sim --seeds 300` gave the same hash before and
after the meta server was split up, and `--seeds 2000` the same across the fixes for clang-tidy and across the
splits in the client and the node. Use it for any change
that should be only a move: it is a far sharper test than passing. It does not cover the real ledgers, the program or Python.

## What we found

The way does not double back, and the three roles have no thread or clock. The threads that exist are all at the edges.
They were not listed anywhere, and [docs/architecture.md](../docs/architecture.md#threads) now does.

| Was | Is |
| --- | --- |
| `meta/record_log` wrote records and also loaded shards, each with its own queue and timer | `record_log` and `record_loader` |
| `meta/shard` answered clients and also digested inventories | `shard` and `node_reports` |
| `meta/upkeep` repaired, tidied and also ended drains | `upkeep` and `departures` |
| `client/object_reader` also judged failed sources, and posted fetches between threads | `source_failures`, and `Lane::FetchFor` |
| `node/session` also answered inquiries, and `node/owner_links` also wrote inventories | `inquiries` and `inventory` |
| Three places parsed a manifest and compared its digest | `Manifest::ParseIfDigest` |
| `launch/keys` made X.509 certificates, private files and a pool's keys | A file for each |
| `cli/servers.cc` judged addresses, and prepared each kind of server in the same words | `cli/addresses`, and one `Prepare` |
| Seven Python methods had their parameters written three times, and their defaults twice | Once, in `_operations.py` |
| The floor and Redis had the same threads, connections and counting | `bench/closed/socket_system.h` |

The Python change has a price. `Pool.read` is now made by a function, so a reader of `_pool.py` must look next door for its
parameters. mypy still checks calls, and `help` still shows them. One thing differs: a coroutine that is given a wrong keyword
raises when it is awaited, not when it is called.

We expected dead code and options, and found next to none. A search for names that are declared and never used gave one
function and one constant, and reading found one unused member. Every option of `rangewell-bench` is documented or tested.

## Left as it is

- `node/repairer` and `node/relay_puller` have the same outline, but differ in every decision. One class would be all flags.
- `client/object_reader` is still over 300 lines. What is left is one state machine.
- `meta/membership` is long, but its halves share nearly all their state.
- The settings file is parsed by hand although CLI11 reads such files. Ours names the line at fault, and never quotes a
  line that it cannot parse, which may be a secret.
- `connect` and `connect_async` repeat seven parameters, and two stories about relays begin alike. They read better so.
- "Key" means an object's name, a ledger's cell and a credential, and "placement" both a lookup's answer and the choice of
  nodes for a put. The folders keep them apart.

## clang-tidy

We began with nearly every check of six families, and the static analyser. On the first 101 files, half of the
warnings came from two checks: `return Finish(...);` in a function that returns nothing, which is how every state machine
here ends a step, and narrowing conversions. `.clang-tidy` says which checks are off and why. **Narrowing and unchecked
optionals are off, not fixed.** The analyser gave two warnings on those files, both false, and is off too: with it a file
took 23 s on average, and the whole tree takes 16 s a file without.

What remained was about a hundred places, and no bug. Two of its suggestions would have made one: dropping a copy of a
closure that is about to destroy itself (`ledger/backend.cc`), and a range-based loop over a list that may grow meanwhile
(`tests/sim/simulation.cc`). So read what it proposes, and don't run it with `--fix`.

The tree takes an hour of one core, and `.ci/run` leaves it out. So it drifts: one other change, made while we worked,
brought a dozen new warnings.

## A put could fail while the secret was being replaced

`test_the_secret_is_replaced_under_load_without_a_restart` failed once while we checked the splits. We left the test as it
was, and ran it 24 at a time. Every failure was a put that ended "a server failed during the put, and the key is empty".
That answer is safe, but replacing a secret should cost no call.

| Change to the system | Failures |
| --- | --- |
| None | 16 of 216 |
| A put in doubt keeps its connections to the holders | 6 of 416 |
| A node sends its last verdicts before it reconnects | 2 of 581 |
| Nodes reconnect at scattered times, within 500 ms | 0 of 590 |

The first cause we worked out from the code. A meta server closes a connection with an old token as the commit arrives, so
the writer asks the holders to show that they never published. It asked on the very connections that had carried the bytes.
Those had the old token too, so they closed, which dropped the replicas and with them the proof.

We thought that was all. Printing the verdicts in the failures that remained showed "a node lost its replica", and the logs
showed two nodes reconnecting within a millisecond. Nodes that start together keep their pulses in step, so the owner lost
both holders in the middle of a publication, and took the object for lost. The last two changes make that unlikely, not
impossible, and 0 against 2 is too few to prove the last one. Closing the gap would mean that an owner waits for silent holders
even when none has confirmed. We did not try that.
