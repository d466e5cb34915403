# The journal

One entry for each key decision: the problem, what was tried, the numbers, and what went wrong. Entries record what happened
at the time and are not kept up to date; [docs/](../docs/) is.

| The read | |
| --- | --- |
| [metadata-and-data.md](metadata-and-data.md) | A read names a version, never an address |
| [partial-parts.md](partial-parts.md) | Checking ranges without reading more than was asked for |
| [sharing-links.md](sharing-links.md) | Halving the p99: puts give way, reads split, and take turns |
| [scheduler.md](scheduler.md) | Chunks, credit and a table of peers replace the rules for each kind of transfer |
| [fewer-rules.md](fewer-rules.md) | Taking each of the scheduler's rules out in turn, and what was left |
| [estimates-for-each-peer.md](estimates-for-each-peer.md) | The cheap alternative to a new scheduler, and what it left unsolved |
| [placement.md](placement.md) | One replica stays with the writer, and what else the p99 was worth |
| [crowds.md](crowds.md) | Balancing, whole copies or relays |
| [how-many-relays.md](how-many-relays.md) | Why large pools were slower, and a model of 600 hosts |
| [copies-beside-readers.md](copies-beside-readers.md) | Relays of exact bytes, made for what the whole pool reads |
| [event-loop.md](event-loop.md) | From Asio to epoll |
| [sending.md](sending.md) | Copying against lending pages |
| [shared-memory.md](shared-memory.md) | The same host, and a guard on reused pages that costs nothing |
| [broken-connections.md](broken-connections.md) | Lent pages wait for the reader's deadline when its connection breaks |
| [unmapping.md](unmapping.md) | Giving back a dead node's memory without holding up calls |
| [handshakes.md](handshakes.md) | A burst shares a few connections, instead of opening thousands |
| [overload.md](overload.md) | Refusing early |
| [admission.md](admission.md) | Refusing by measured waits: tried, and not yet kept |
| [deadlines.md](deadlines.md) | A call that ends without its I/O thread: tried, and not yet kept |
| [failing-fast.md](failing-fast.md) | Not waiting for a takeover, and why `failover` still has a failed read |

| Storing | |
| --- | --- |
| [ledger.md](ledger.md) | etcd and SQLite behind two calls |
| [slow-ledger.md](slow-ledger.md) | When etcd is slow, and not dead |
| [ownership.md](ownership.md) | One map, beats, and guarded group commits |
| [handovers.md](handovers.md) | Restarting a meta server without stalling puts |
| [removing-after-a-takeover.md](removing-after-a-takeover.md) | From 11 s to milliseconds, by keeping in the ledger which nodes a lease can name |
| [replica-writes.md](replica-writes.md) | Sending to each replica against a chain |
| [real-size.md](real-size.md) | Large puts, and what a byte costs at real size |
| [tls-records.md](tls-records.md) | TLS in the kernel, or without OpenSSL's copies |
| [small-puts.md](small-puts.md) | Why small puts waited for each other, and `put_many` |
| [eviction.md](eviction.md) | LRU, SIEVE and S3-FIFO, before there was shedding |
| [what-to-keep.md](what-to-keep.md) | Back to LRU, with chains kept whole and use counted at every copy |
| [replica-sets.md](replica-sets.md) | Telling a failure from an eviction, after every meta server has forgotten |
| [many-objects.md](many-objects.md) | A streamed inventory, a budget for records, and five million keys |
| [shedding.md](shedding.md) | Spare replicas go first: the hits that it buys, and what a dead node then takes |

| Proof | |
| --- | --- |
| [simulator.md](simulator.md) | The simulator, the bugs that it found, and the planted ones |
| [chaos.md](chaos.md) | Real processes under faults |
| [exact-checker.md](exact-checker.md) | Telling an eviction from a loss |
| [two-false-alarms.md](two-false-alarms.md) | A drain's drop that crosses a report of damage, and a link's queue with no bound |
| [needless-repairs.md](needless-repairs.md) | A repair that evicts needs a real loss, and a last copy may be a spare for 3 s |
| [unexplained-broken-promises.md](unexplained-broken-promises.md) | A step of the wall clock, and logs that were read from a pool at work |
| [changed-tests.md](changed-tests.md) | Which changed fault tests were as strict as before, and which were not |
| [audit.md](audit.md) | An audit made without the source |
| [reading-as-a-maintainer.md](reading-as-a-maintainer.md) | What a fresh reader split up, and what clang-tidy is good for |
| [fuzzing.md](fuzzing.md) | Decoders and the planner |

| Measuring | |
| --- | --- |
| [baseline.md](baseline.md) | What later versions are compared with |
| [peers.md](peers.md) | The floor, Redis and Mooncake |
| [capped-links.md](capped-links.md) | Hundreds of hosts on one machine |
| [distance-and-sickness.md](distance-and-sickness.md) | Delay, loss and scarce processors, without `netem` |
| [spoiled-runs.md](spoiled-runs.md) | Telling a bad run from a bad machine |
| [scaling.md](scaling.md) | Two costs that grew with the number of meta servers |
| [fleet.md](fleet.md) | Two loops in which a shortage of processors fed itself |
| [separate-machines.md](separate-machines.md) | Three attempts, on 12 to 192 machines |

| Using and running it | |
| --- | --- |
| [python-binding.md](python-binding.md), [local-pools.md](local-pools.md) | The Python package, and `rangewell up` |
| [interrupts.md](interrupts.md) | Ctrl-C at any bytecode, and arrays that outlive their view |
| [fork-and-exit.md](fork-and-exit.md) | One gate that a fork and an exit both wait at |
| [engines-prefix-layer.md](engines-prefix-layer.md), [engines-vllm-connector.md](engines-vllm-connector.md) | From tokens to ranges |
| [engines-identity.md](engines-identity.md) | A model's identity takes every setting, and saves fit the pool |
| [engines-weights.md](engines-weights.md) | Weights are named by every byte, and an engine leaves the pool once they may have changed |
| [engines-cache-groups.md](engines-cache-groups.md) | Sliding windows and recurrent layers, kept at checkpoints; running vLLM's newest release |
| [engines-sglang-lmcache.md](engines-sglang-lmcache.md) | Coarse objects behind SGLang's pages, and LMCache against Redis and Mooncake |
| [into-the-gpu.md](into-the-gpu.md) | Streaming to and from a GPU, and what is still untried there |
| [access.md](access.md), [drain.md](drain.md) | Tokens and TLS, and emptying a node |
| [hostile-peers.md](hostile-peers.md) | Eight holes, and the classes that they belonged to |
| [new-user.md](new-user.md) | Every documented command, on a bare Debian |
