# Reading the code as its next maintainer

Several people wrote Rangewell in a hurry, so one who had written none of it followed a read and a put from the API to the
socket. The questions were: does the way double back, does a file hold two ideas, has logic grown a thread or a clock,
does a library do this already, and what is dead?

Read in full: `src/{base,access,ledger,meta,monitor,launch,cli,client,transfer,wire}`. Read in part: `src/node`, `src/io`,
the Python binding and the replay engine. The rest of `bench/`, the engine connectors and the tests got only the tools
below.

## How we knew that nothing changed

The simulator ends by printing a hash of all that happened. `rangewell-sim --seeds 300` gave the same hash before and
after the meta server was split up, and `--seeds 2000` the same before and after the fixes for clang-tidy. Use it for any change
that should be only a move: it is a far sharper test than passing. It does not cover the real ledgers, the program or Python.

## What we found

The way does not double back, and the three roles have no thread or clock. The threads that exist are all at the edges.
They were not listed anywhere, and [docs/architecture.md](../docs/architecture.md#threads) now does.

| Was | Is |
| --- | --- |
| `meta/record_log` wrote records and also loaded shards, with no state in common | `record_log` and `record_loader` |
| `meta/shard` answered clients and also digested inventories | `shard` and `node_reports` |
| `meta/upkeep` repaired, tidied and also ended drains | `upkeep` and `departures` |
| `launch/keys` made X.509 certificates, private files and a pool's keys | A file for each |
| `cli/servers.cc` judged addresses, and prepared each kind of server in the same words | `cli/addresses`, and one `Prepare` |
| Seven Python methods had their parameters written three times, and their defaults twice | Once, in `_operations.py` |
| The floor and Redis had the same threads, connections and counting | `bench/closed/socket_system.h` |

The Python change has a price. `Pool.read` is now made by a function, so a reader of `_pool.py` must look next door for its
parameters. mypy still checks calls, and `help` still shows them. One thing differs: a coroutine that is given a wrong keyword
raises when it is awaited, not when it is called.

We expected dead code and options, and found next to none. A search for names that are declared and never used gave one
function and one constant, and every option of `rangewell-bench` is documented or tested.

## Left as it is

- `node/repairer` and `node/relay_puller` have the same outline, but differ in every decision. One class would be all flags.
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

What remained was under a hundred places, and no bug. Two of its suggestions would have made one: dropping a copy of a
closure that is about to destroy itself (`ledger/backend.cc`), and a range-based loop over a list that may grow meanwhile
(`tests/sim/simulation.cc`). So read what it proposes, and don't run it with `--fix`.

The tree takes an hour of one core.
