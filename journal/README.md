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
| [send-and-confirm.md](send-and-confirm.md) | Lending pages again, safely, and to whom |
| [large-reads.md](large-reads.md) | What is left of a large read's cost, lending to tenants, and cheaper TLS |
| [transport.md](transport.md) | One seam for transports, one pass over the bytes, and Reno |
| [shared-memory.md](shared-memory.md) | The same host, and a guard on reused pages that costs nothing |
| [broken-connections.md](broken-connections.md) | Lent pages wait for the reader's deadline when its connection breaks |
| [unmapping.md](unmapping.md) | Giving back a dead node's memory without holding up calls |
| [handshakes.md](handshakes.md) | A burst shares a few connections, instead of opening thousands |
| [where-the-time-goes.md](where-the-time-goes.md) | The main job at full size: each phase of a read and of a run, beside the limit |
| [overload.md](overload.md) | Refusing early |
| [reads-first.md](reads-first.md) | In an overload puts are refused more than reads, but keep a share |
| [where-the-peak-goes.md](where-the-peak-goes.md) | What each cost adds to the p99 at peak, and after a rack's loss |
| [admission.md](admission.md) | Refusing by measured waits: tried, and not yet kept |
| [one-admission.md](one-admission.md) | Admission counts every unserved read, and keeps apart the reads that need a lookup |
| [budgets.md](budgets.md) | Hedges are earned by successes, and redials, canvasses and address checks are paced |
| [slow-lookups.md](slow-lookups.md) | `starved` collapsed because late lookups were sent again, and admission took their queue for distance |
| [chats-timed-out-puts.md](chats-timed-out-puts.md) | The puts that `chat` times out are waiting for the killed node's lease |
| [timing-one-view.md](timing-one-view.md) | Real faults cost about what they did, `heal` and `rack` fail no survivor's read, and `starved` still collapses |
| [deadlines.md](deadlines.md) | A call that ends without its I/O thread: tried, and not yet kept |
| [failing-fast.md](failing-fast.md) | Not waiting for a takeover, and why `failover` still has a failed read |

| Storing | |
| --- | --- |
| [making-room.md](making-room.md) | One way to make room, for puts, copies, fetches, relays and shrinks |
| [lapsed-runs.md](lapsed-runs.md) | A node that has left the roster is judged by its receipts |
| [erasing-late-saves.md](erasing-late-saves.md) | A clear also ends the saves that are still on their way |
| [ledger.md](ledger.md) | etcd and SQLite behind two calls |
| [ledger-identity.md](ledger-identity.md) | Telling a ledger from its copy, and from its restored self |
| [founding-and-recovering.md](founding-and-recovering.md) | Where a pool keeps its id, a SQLite file that is never mended, and the chart that founds once |
| [slow-ledger.md](slow-ledger.md) | When etcd is slow, and not dead |
| [ownership.md](ownership.md) | One map, beats, and guarded group commits |
| [new-runs.md](new-runs.md) | A new run does not prove that the old one is dead |
| [identity.md](identity.md) | A node is what it says it is, and not where a server sees it |
| [handovers.md](handovers.md) | Restarting a meta server without stalling puts |
| [removing-after-a-takeover.md](removing-after-a-takeover.md) | From 11 s to milliseconds, by keeping in the ledger which nodes a lease can name |
| [replica-writes.md](replica-writes.md) | Sending to each replica against a chain |
| [real-size.md](real-size.md) | Large puts, and what a byte costs at real size |
| [tls-records.md](tls-records.md) | TLS without OpenSSL's copies: libraries, the kernel, and our own records twice |
| [first-connections.md](first-connections.md) | One full TLS handshake for a whole pool |
| [a-new-nodes-memory.md](a-new-nodes-memory.md) | Taking a node's memory ahead of its puts |
| [small-puts.md](small-puts.md) | Why small puts waited for each other, and `put_many` |
| [small-objects.md](small-objects.md) | Small pages in blocks, an allowance that borrows slabs, and what a `put_many` costs |
| [small-puts-in-batches.md](small-puts-in-batches.md) | Many small replicas in one message, and why a wide pool gains less from that |
| [cheap-puts.md](cheap-puts.md) | Why suggested nodes and convoys were taken out, and why no round of a commit can go |
| [put-paths.md](put-paths.md) | One lent copy of a large put, and the costs of small ones: tried, and not yet kept |
| [store-split.md](store-split.md) | An index by shard, pages of 128 bytes, and a replica in 400 bytes of heap |
| [disk-restarts.md](disk-restarts.md) | Disks outlive a crash: labels, one checkpoint for each shard, and stalled drives |
| [drives-in-doubt.md](drives-in-doubt.md) | Knowing a drive again after a restart, and holding one that does not answer |
| [named-drives.md](named-drives.md) | Waiting for a drive that is left out |
| [receipts.md](receipts.md) | Keeping an absent holder's objects through any number of other changes |
| [disk-tier.md](disk-tier.md) | A log on SSDs: saving ahead of eviction, marks on the drive, and reads that pin nothing |
| [what-a-drive-keeps.md](what-a-drive-keeps.md) | An LRU on a log: passing over dense segments, and moving only what is wanted |
| [disk-speed.md](disk-speed.md) | Huge buffers, and where to check what a drive has read |
| [quotas.md](quotas.md) | Sharing memory among namespaces, and a quota that no node has a part of |
| [planning-capacity.md](planning-capacity.md) | Foretelling the hit rate of another size, from a sample of keys |
| [quotas-and-disks.md](quotas-and-disks.md) | Moving a replica must not make a quota evict |
| [puts-wait-for-saves.md](puts-wait-for-saves.md) | A put takes only what is saved, unless the drives stay behind |
| [room-for-copies.md](room-for-copies.md) | Only a put may overwrite what is on a drive |
| [eviction.md](eviction.md) | LRU, SIEVE and S3-FIFO, before there was shedding |
| [what-to-keep.md](what-to-keep.md) | Back to LRU, with chains kept whole and use counted at every copy |
| [replica-sets.md](replica-sets.md) | Telling a failure from an eviction, after every meta server has forgotten |
| [wide-pools-and-paced-repairs.md](wide-pools-and-paced-repairs.md) | What a heartbeat costs, and repairs that begin only as fast as they end |
| [measuring-the-metadata.md](measuring-the-metadata.md) | The first runs of `many`, `outage` and `wide`, once the ledger had no records |
| [metadata-old-against-new.md](metadata-old-against-new.md) | `fleet`, `lookups` and `kestrel`, timed in turns before and after the records went |
| [many-objects.md](many-objects.md) | A streamed inventory, a budget for records, and five million keys |
| [shedding.md](shedding.md) | Spare replicas go first: the hits that it buys, and what a dead node then takes |
| [restarts.md](restarts.md) | Who holds a restarting node's memory, when it is copied, and what the pool sees |
| [asking-the-keeper.md](asking-the-keeper.md) | A node asks the keeper before it sheds a spare, and puts do not wait for that |

| Proof | |
| --- | --- |
| [testers/](testers/) | Independent testers' scripts, checkers and reports. All were models |
| [review-of-changed-tests-and-promises.md](review-of-changed-tests-and-promises.md) | A reader's verdict on each test and promise that changed after `9042ab2a` |
| [simulator.md](simulator.md) | The simulator, the bugs that it found, and the planted ones |
| [real-process-tests-on-the-new-metadata.md](real-process-tests-on-the-new-metadata.md) | Which tests on real processes changed when records went, and why |
| [chaos.md](chaos.md) | Real processes under faults |
| [exact-checker.md](exact-checker.md) | Telling an eviction from a loss |
| [checker-without-records.md](checker-without-records.md) | Checking the simulated pool by its nodes and callers alone |
| [tests-changed-by-the-new-metadata.md](tests-changed-by-the-new-metadata.md) | Every story that was replaced when the records went, and the faults that this found |
| [review-of-changed-tests.md](review-of-changed-tests.md) | Whether each test that changed since 0.1.0 is as strict as before |
| [nodes-are-the-truth.md](nodes-are-the-truth.md) | Metadata with no record for each object, and reads that outlast the ledger |
| [empty-ledgers.md](empty-ledgers.md) | A pool that nobody ordered destroys nothing |
| [lost-ledger.md](lost-ledger.md) | Why a lost ledger halts the pool, in place of the repairs that the next two pages describe |
| [stand-ins.md](stand-ins.md) | Going back to a ledger for which another pool stood in |
| [doubt.md](doubt.md) | Holding replicas that no log can vouch for: the model's rules, and what the product has of them |
| [recovery-model.md](recovery-model.md) | Halting and `recover` in the model, step by step, and seven holes that it found |
| [membership.md](membership.md) | One view for the pool or one for each server: both modelled and counted, how the first was built, and what it gained |
| [cheap-takeovers.md](cheap-takeovers.md) | What a meta server's death cost the nodes and the clients, and why digests were not built |
| [a-quiet-pool.md](a-quiet-pool.md) | Streams that rest, what etcd does at rest, and the membership's bugs |
| [review-of-the-membership.md](review-of-the-membership.md) | A model's review of one view and of changed tests: what it found, and what it did not read |
| [review-of-the-cheaper-calls.md](review-of-the-cheaper-calls.md) | A model's review of cheaper puts and takeovers, pins, prefixes, resizes and the bf16 code, and of changed tests |
| [review-of-the-last-changes.md](review-of-the-last-changes.md) | A model's review of the last fixes, of which bugs were renamed limits, and of changed tests |
| [metadata-model.md](metadata-model.md) | Putting the code's departures from the plan into its model, and four holes that it found |
| [takeovers-at-size.md](takeovers-at-size.md) | No call waits for an inventory, or for the copy of a shard |
| [slow-heirs.md](slow-heirs.md) | Why a takeover among millions of objects failed reads: a pacer that gave up, and a map for each slow commit |
| [two-false-alarms.md](two-false-alarms.md) | A drain's drop that crosses a report of damage, and a link's queue with no bound |
| [two-more-false-alarms.md](two-more-false-alarms.md) | A put that timed out before its owner heard from the ledger, and a very short drain |
| [needless-repairs.md](needless-repairs.md) | A repair that evicts needs a real loss, and a last copy may be a spare for 3 s |
| [unexplained-broken-promises.md](unexplained-broken-promises.md) | A step of the wall clock, and logs that were read from a pool at work |
| [seeds.md](seeds.md) | What the simulator's seeds found once the nodes were the truth, and where its checks were wrong |
| [planted-bugs.md](planted-bugs.md) | Which planted bugs the tests had ceased to catch, and how the run was made short |
| [changed-tests.md](changed-tests.md) | Which changed fault tests were as strict as before, and which were not |
| [changed-tests-again.md](changed-tests-again.md) | The same for the simulator's exceptions, the store's split, the engines' limits and etcd's TLS |
| [tests-changed-by-the-bug-fixes.md](tests-changed-by-the-bug-fixes.md) | The same for the tests, excuses and promises that the fixes since `217af9ec` changed |
| [tests-changed-by-the-later-fixes.md](tests-changed-by-the-later-fixes.md) | The same for the fixes since `c9bc7784`, and which older allowances of the checkers the promises give |
| [tests-changed-by-the-third-fixes.md](tests-changed-by-the-third-fixes.md) | The same check of the fixes after those |
| [tests-changed-by-the-last-fixes.md](tests-changed-by-the-last-fixes.md) | Two tests that lost assertions, and two sentences of `SECURITY.md` |
| [tests-changed-by-the-closing-fixes.md](tests-changed-by-the-closing-fixes.md) | The same check of the changes since `c08c5657`, and two tests that it made strict again |
| [audit.md](audit.md) | An audit made without the source |
| [audit-allowances.md](audit-allowances.md) | What the audit no longer excuses |
| [audit-recency.md](audit-recency.md) | How the audit judges evictions without the nodes' word |
| [audit-recovery.md](audit-recovery.md) | The audit, and a pool that halts |
| [audit-membership.md](audit-membership.md) | An audit of the one view, on real processes |
| [final-checks.md](final-checks.md) | The audit, records of calls under faults, upgrades and earlier scripts on the final code, and what they found |
| [breaking-the-cheaper-calls.md](breaking-the-cheaper-calls.md) | Trying to break suggested nodes, rests, threads, pins, prefixes and resizes |
| [reading-as-a-maintainer.md](reading-as-a-maintainer.md) | What a fresh reader split up, and what clang-tidy is good for |
| [rebuilding-the-worst-rooms.md](rebuilding-the-worst-rooms.md) | The store in parts with their own state, one HTTP client for etcd, and one meaning for *pin* |
| [ci.md](ci.md) | Stages side by side, with cores of their own for tests that have deadlines |
| [steady-tests.md](steady-tests.md) | Why tests failed on a starved machine, and what replaced them |
| [fuzzing.md](fuzzing.md) | Decoders and the planner |

| Measuring | |
| --- | --- |
| [costs-of-the-fixes-since-9042ab2a.md](costs-of-the-fixes-since-9042ab2a.md) | Reads and puts cost the same, and a remove five times as much |
| [baseline.md](baseline.md) | What later versions are compared with |
| [outcome.md](outcome.md) | Each target since `af5ea743` beside its figure, what each change gained, and what is still broken |
| [outcome-of-the-bug-fixes.md](outcome-of-the-bug-fixes.md) | A verdict on each known bug, seed and lead of `217af9ec` |
| [outcome-of-0.2.0.md](outcome-of-0.2.0.md) | Each target of 0.2.0 beside its figure, the open bugs, and what to redesign next |
| [fixing-the-known-bugs.md](fixing-the-known-bugs.md) | Which bugs of `217af9ec` are fixed, what testers found since, and what has not been tried |
| [figures-of-5df2003c.md](figures-of-5df2003c.md) | Every run behind the manual's figures, with those that failed |
| [final-figures.md](final-figures.md), [figures-before-5df2003c.md](figures-before-5df2003c.md) | The runs before those, and the tables that the manual made of them |
| [costs-since-217af9ec.md](costs-since-217af9ec.md) | What the bug fixes since `217af9ec` cost, with both builds in turns |
| [earlier-performance.md](earlier-performance.md), [earlier-scaling.md](earlier-scaling.md) | The figures that the manual gave before those runs |
| [round-figures-06aa7d1.md](round-figures-06aa7d1.md) | `kestrel` and `many` in turns with `8291244`, `upgrade`, and a large run that did not finish |
| [peers.md](peers.md) | The floor, Redis and Mooncake |
| [capped-links.md](capped-links.md) | Hundreds of hosts on one machine |
| [distance-and-sickness.md](distance-and-sickness.md) | Delay, loss and scarce processors, without `netem` |
| [spoiled-runs.md](spoiled-runs.md) | Telling a bad run from a bad machine |
| [scaling.md](scaling.md) | Two costs that grew with the number of meta servers |
| [small-reads.md](small-reads.md) | Where a small read's time goes, and why half the allocations gained 3% |
| [lean-reads.md](lean-reads.md) | A read beside the bare program: allocators, compilers and fewer instructions each gain under 4% |
| [the-lookups-tail.md](the-lookups-tail.md) | A status call that held lookups up once a second, and turns for the nodes' streams |
| [compact-entries.md](compact-entries.md) | Entries that are packed while nothing uses them |
| [meta-on-several-cores.md](meta-on-several-cores.md) | Whole servers as threads, and the designs that share state |
| [cheaper-deadlines.md](cheaper-deadlines.md) | The kernel's copy in place of a yield, and the lock that cost an overloaded pool a quarter of its reads |
| [chains-and-fresh-objects.md](chains-and-fresh-objects.md) | Lookups ahead of a chain, and a read that waits for a put |
| [fleet.md](fleet.md) | Two loops in which a shortage of processors fed itself |
| [separate-machines.md](separate-machines.md) | Three attempts, on 12 to 192 machines |
| [a-dozen-machines.md](a-dozen-machines.md), [six-hundred-machines.md](six-hundred-machines.md) | A rehearsal, and two attempts on 487 hosts, on which the p99 did not hold |

| Using and running it | |
| --- | --- |
| [clearing-a-prefix.md](clearing-a-prefix.md) | Tombstones for prefixes, beside receipts that have only hashes |
| [explaining-a-miss.md](explaining-a-miss.md) | What an owner can know of why a key is gone, and when it must not say |
| [pins.md](pins.md) | A pin is its holders' state, and each node keeps the budget |
| [resizing.md](resizing.md) | Slabs of any length, and moves that their caller drives |
| [expiry.md](expiry.md) | Whose clock tells when an object expires, and a million expiring together |
| [listing-and-clearing.md](listing-and-clearing.md) | Listing without a sorted index, and one tombstone for a namespace |
| [python-binding.md](python-binding.md), [local-pools.md](local-pools.md) | The Python package, and `rangewell up` |
| [wheel.md](wheel.md), [helm-chart.md](helm-chart.md) | Installing with pip, and with Helm |
| [rollouts.md](rollouts.md) | Why the chart replaces its own pods |
| [interrupts.md](interrupts.md) | Ctrl-C at any bytecode, and arrays that outlive their view |
| [fork-and-exit.md](fork-and-exit.md) | One gate that a fork and an exit both wait at |
| [engines-prefix-layer.md](engines-prefix-layer.md), [engines-vllm-connector.md](engines-vllm-connector.md) | From tokens to ranges |
| [engines-identity.md](engines-identity.md) | A model's identity takes every setting, and saves fit the pool |
| [engines-weights.md](engines-weights.md) | Weights are named by every byte, and an engine leaves the pool once they may have changed |
| [engines-origins.md](engines-origins.md), [engines-leads.md](engines-leads.md) | A connector saves only state whose origin it knows; other suspected ways to wrong tokens, and answers under load |
| [engines-vllm-saves.md](engines-vllm-saves.md), [engines-vllm-parallelism.md](engines-vllm-parallelism.md) | Saving as a prefill goes; pipelines, shares of the heads, adapters and draft models |
| [engines-cache-groups.md](engines-cache-groups.md) | Sliding windows and recurrent layers, kept at checkpoints; running vLLM's newest release |
| [engines-loaded-tensors.md](engines-loaded-tensors.md) | Weights are named as the model is given them, in place of their files and those files' times |
| [engines-sglang-tails.md](engines-sglang-tails.md) | In SGLang, each page of a window and each recurrent state is an object |
| [engines-kv-events.md](engines-kv-events.md) | Engines poll for what their host's node holds, and tell routers |
| [engines-releases.md](engines-releases.md) | An untested release serves without the pool, and a self-check says whether to opt in |
| [engines-prompts.md](engines-prompts.md) | Reasons for misses, salts in keys, how a router finds a prompt, and what routing gains |
| [engines-serving-benchmark.md](engines-serving-benchmark.md) | Real vLLM servers in turns with Mooncake and LMCache, and the targets that were missed |
| [engines-sglang-lmcache.md](engines-sglang-lmcache.md) | Coarse objects behind SGLang's pages, and LMCache against Redis and Mooncake |
| [into-the-gpu.md](into-the-gpu.md) | Streaming to and from a GPU, and what is still untried there |
| [coding-bf16.md](coding-bf16.md) | A lossless code for bf16 state: real models' exponents, the format, and what it gains and costs |
| [gpu-coded-loads.md](gpu-coded-loads.md) | Three tries for a GPU that got none, and coded loads through its stand-in |
| [access.md](access.md), [drain.md](drain.md) | Tokens and TLS, and emptying a node |
| [hostile-peers.md](hostile-peers.md) | Eight holes, and the classes that they belonged to |
| [documents.md](documents.md) | Turning the documents into a manual, and what a test can check in them |
| [sorting-the-known-issues.md](sorting-the-known-issues.md) | Which entries are bugs, limits or assumptions, and how the manual was split |
| [a-stranger-reads.md](a-stranger-reads.md) | What a model that was new to the project misread, and the pages that had missed disks and quotas |
| [new-user.md](new-user.md) | Every documented command, on a bare Debian |
| [by-the-manual.md](by-the-manual.md) | Installing, running, recovering and upgrading a pool from the manual alone |
| [bare-debian.md](bare-debian.md) | The wheel with only Python, and trying to break the fixes to disks, quotas and `forget` |

## Bugs

One file for each bug that was found at `d553a18` or in its fixes. [costs-of-the-fixes.md](costs-of-the-fixes.md) has what they cost together, and
[tests-changed-by-the-fixes.md](tests-changed-by-the-fixes.md) the tests that had to change. [old-doubts.md](old-doubts.md) settles what earlier entries left open. The README has [those that are still open](../README.md#known-issues).

- [a-save-overwrites-held-replicas.md](bugs/a-save-overwrites-held-replicas.md): A save that was under way overwrites held replicas (open)
- [a-wrong-ledger-took-the-pool.md](bugs/a-wrong-ledger-took-the-pool.md): A server with an empty ledger took the pool over during an outage
- [abandoned-chunks-filled-the-link.md](bugs/abandoned-chunks-filled-the-link.md): A client whose link was overloaded let every read time out, and refused none
- [abandoned-clear-removes-later-puts.md](bugs/abandoned-clear-removes-later-puts.md): A clear that was cancelled removed later puts
- [aborted-put-gives-up.md](bugs/aborted-put-gives-up.md): A put that was aborted unheard gives up before its deadline
- [absence-lowered-replicas.md](bugs/absence-lowered-replicas.md): A meta server's pause lowered the pool's number of replicas for good
- [absent-runs-shut-out-sleepers.md](bugs/absent-runs-shut-out-sleepers.md): Over 1,024 absent runs shut out nodes that were only paused
- [acknowledgement-skipped.md](bugs/acknowledgement-skipped.md): A node that waited for room left bytes unacknowledged
- [added-drive-awaited.md](bugs/added-drive-awaited.md): A drive that is added at an upgrade makes the pool await another (open)
- [another-pools-disk-holds-up-a-drain.md](bugs/another-pools-disk-holds-up-a-drain.md): A node with another pool's disk cannot finish a drain
- [appended-secret-undid-a-revocation.md](bugs/appended-secret-undid-a-revocation.md): Appending a secret undid a revocation
- [asyncio-executor.md](bugs/asyncio-executor.md): Under asyncio, four calls waited for the program's executor
- [attributes-beside-a-loan.md](bugs/attributes-beside-a-loan.md): large attributes after tiny objects took a node past its limit
- [attributes-emptied-a-pool.md](bugs/attributes-emptied-a-pool.md): One tenant's attributes emptied a pool
- [attributes-never-reached-the-disk.md](bugs/attributes-never-reached-the-disk.md): Objects with attributes were evicted beside an empty drive
- [attributes-pinned.md](bugs/attributes-pinned.md): Stalled reads of objects with large attributes kept their namespace's puts out
- [audit-certificate-never-taken-up.md](bugs/audit-certificate-never-taken-up.md): The audit's `wrong_certificate` no longer reached its case
- [backup-named-the-run-before.md](bugs/backup-named-the-run-before.md): Restoring a backup of the ledger made running nodes drop everything
- [bad-block-in-a-move.md](bugs/bad-block-in-a-move.md): One unreadable block in a move cost hundreds of objects
- [bad-block-rests-a-drive.md](bugs/bad-block-rests-a-drive.md): One bad block stopped all writes to a drive
- [bad-drive-kept-its-node-down.md](bugs/bad-drive-kept-its-node-down.md): One stalled or rotten drive kept its node from starting
- [beam-search-ignored-wishes.md](bugs/beam-search-ignored-wishes.md): Beam search and scoring ignored a request's wishes
- [beside-lmcache.md](bugs/beside-lmcache.md): With Rangewell's connector and LMCache's together, ordinary requests ended vLLM
- [binding-crashed-the-interpreter.md](bugs/binding-crashed-the-interpreter.md): The binding could crash or hang the interpreter
- [buffers-taken-for-records.md](bugs/buffers-taken-for-records.md): A node with a disk kept the memory that it had set aside for tiny objects
- [busy-relay-cost-last-copies.md](bugs/busy-relay-cost-last-copies.md): A relay that was being read made puts evict last copies
- [busy-waited-for-other-threads.md](bugs/busy-waited-for-other-threads.md): In Python, a busy refusal waited for other threads and tasks
- [c-call-in-an-exit-handler-damaged-the-heap.md](bugs/c-call-in-an-exit-handler-damaged-the-heap.md): A C call in an exit handler wrote into the program's heap
- [call-in-an-exit-handler-hangs.md](bugs/call-in-an-exit-handler-hangs.md): A plug-in's call in an exit handler never returns
- [cancelled-call-held-up-the-exit.md](bugs/cancelled-call-held-up-the-exit.md): A cancelled asyncio call held up `asyncio.run` until its timeout
- [cancelled-change-went-on.md](bugs/cancelled-change-went-on.md): A cancelled remove, drain or quota went on, and undid later changes
- [cancels-signals-and-exits-in-callbacks.md](bugs/cancels-signals-and-exits-in-callbacks.md): A cancelled thread, an awaited signal and an exit in a callback
- [change-waited-for-ever-for-a-witness.md](bugs/change-waited-for-ever-for-a-witness.md): A change waited for ever for a witness
- [chart-ignores-meta-replicas.md](bugs/chart-ignores-meta-replicas.md): The chart ignores `meta.replicas`
- [charts-recover-command-was-denied.md](bugs/charts-recover-command-was-denied.md): The chart's `recover` command was denied with the manual's own Secret
- [checkers-excused-losses.md](bugs/checkers-excused-losses.md): The checkers excused losses
- [clear-counts-too-few.md](bugs/clear-counts-too-few.md): A clear's count is short after a handover, though no server failed
- [client-could-kill-a-vision-server.md](bugs/client-could-kill-a-vision-server.md): Any client could kill a vision model's server
- [client-forgot-meta-servers.md](bugs/client-forgot-meta-servers.md): A client forgot the meta servers that restarted
- [client-joined-the-wrong-pool.md](bugs/client-joined-the-wrong-pool.md): A client that listed two pools stayed in the wrong one
- [client-joins-a-pool-at-a-former-address.md](bugs/client-joins-a-pool-at-a-former-address.md): A client goes over to another pool that has a former meta server's address
- [client-kept-the-old-ledgers-map.md](bugs/client-kept-the-old-ledgers-map.md): A client kept the map of a ledger that the pool had left
- [clone-before-the-logs.md](bugs/clone-before-the-logs.md): A clone that reached a restarted meta server first revived removed objects
- [clone-hides-its-original.md](bugs/clone-hides-its-original.md): A drive that was once cloned is not awaited when it is left out
- [clones-closed-a-view.md](bugs/clones-closed-a-view.md): A removed object was read beyond a partition, once clones answered at a quarter of the addresses
- [close-beside-status.md](bugs/close-beside-status.md): `close()` ended no calls while a `status()` ran
- [close-was-bad-input.md](bugs/close-was-bad-input.md): Closing a pool ended a call in flight with `ValueError`
- [closed-connection-ended-a-live-read.md](bugs/closed-connection-ended-a-live-read.md): A slow read lost its object when it changed connections
- [closed-view-was-not-logged.md](bugs/closed-view-was-not-logged.md): Changes waited for the dead after fewer deaths than the table says
- [coded-loads-waited-for-a-paused-node.md](bugs/coded-loads-waited-for-a-paused-node.md): Coded loads waited 100 ms for each object on a paused local node
- [comment-in-a-setting.md](bugs/comment-in-a-setting.md): A comment after a setting became part of its value
- [commit-ahead-of-its-tombstone.md](bugs/commit-ahead-of-its-tombstone.md): A replica could be committed before its put's tombstone was in the ledger
- [configuration-code-sent-by-value.md](bugs/configuration-code-sent-by-value.md): An edit to the code of a model's configuration left its identity as it was
- [copies-counted-against-a-quota.md](bugs/copies-counted-against-a-quota.md): A drain destroyed what a namespace with a quota had on disk
- [copies-took-all-that-was-saved.md](bugs/copies-took-all-that-was-saved.md): A put beside a drain evicted an object that had not been saved yet
- [corrupt-put-had-a-record.md](bugs/corrupt-put-had-a-record.md): A put ended as *corrupt* although an earlier attempt had been stored
- [corrupt-with-a-sound-holder.md](bugs/corrupt-with-a-sound-holder.md): A read said *corrupt* during a takeover, though a holder had the object sound
- [crash-loop-kept-a-dead-node.md](bugs/crash-loop-kept-a-dead-node.md): While a meta server kept crashing, a dead node was never given up
- [crash-loop-slowed-puts-for-good.md](bugs/crash-loop-slowed-puts-for-good.md): After a crash loop, each put cost 5 to 20 times as much
- [credit-passed-for-silence.md](bugs/credit-passed-for-silence.md): Puts that had waited for credit were slow to leave a paused node
- [ctypes-array-crashes-the-client.md](bugs/ctypes-array-crashes-the-client.md): Ranges in a ctypes array crashed the client
- [cut-between-racks.md](bugs/cut-between-racks.md): A cut between two racks made misses of objects that a meta server still heard of
- [cut-link-shed-hot-objects.md](bugs/cut-link-shed-hot-objects.md): A short cut of one link cost hot objects their second replica
- [damage-forgotten-among-removes.md](bugs/damage-forgotten-among-removes.md): A damaged replica was not rebuilt if many removes and a takeover came first
- [damage-tests-raced-their-own-save.md](bugs/damage-tests-raced-their-own-save.md): The tests of damaged state raced a save of their own
- [damaged-cluster-file.md](bugs/damaged-cluster-file.md): A damaged `cluster.json` made `connect()` raise `JSONDecodeError`
- [damaged-head-stayed.md](bugs/damaged-head-stayed.md): A log's head with a damaged key stayed in the ledger
- [damaged-key-out-of-order.md](bugs/damaged-key-out-of-order.md): One flipped bit in a SQLite ledger's file lost a shard, stopped the pool, or undid removes
- [damaged-ledger-value.md](bugs/damaged-ledger-value.md): One flipped bit in the ledger's map emptied the pool, and one in a record wedged its key
- [damaged-manifest.md](bugs/damaged-manifest.md): A replica whose checksums were damaged was never dropped
- [damaged-map-stops-the-pool.md](bugs/damaged-map-stops-the-pool.md): A map that is damaged while no server runs stops the pool (open)
- [damaged-memory-dropped-the-disks-copy.md](bugs/damaged-memory-dropped-the-disks-copy.md): Damage in memory also dropped the sound copy on a drive
- [damaged-opening-denied.md](bugs/damaged-opening-denied.md): One flipped bit in a client's opening was reported as *denied*
- [damaged-requests.md](bugs/damaged-requests.md): One flipped bit in a request read the wrong bytes
- [damaged-revision.md](bugs/damaged-revision.md): One flipped bit in a SQLite ledger's revision emptied the pool
- [dead-pool-stalled-engines.md](bugs/dead-pool-stalled-engines.md): A dead or paused pool stalled its engines
- [deaf-owner-keeps-its-shards.md](bugs/deaf-owner-keeps-its-shards.md): An owner that misses one node can still keep its shards
- [deaf-owner-says-miss.md](bugs/deaf-owner-says-miss.md): An owner that heard no node said *miss* for healthy objects
- [decoder-saved-others-state.md](bugs/decoder-saved-others-state.md): A decoder saved a prefill engine's state under its own identity
- [demoted-to-a-dead-drive.md](bugs/demoted-to-a-dead-drive.md): Objects in use left memory for their copies on a dead drive
- [denied-after-taking-effect.md](bugs/denied-after-taking-effect.md): A change could end as denied after it had taken effect
- [descriptors.md](bugs/descriptors.md): A read token used up a node's descriptors
- [disk-known-by-a-counter.md](bugs/disk-known-by-a-counter.md): Kept memory took one disk for another, and removed objects returned
- [disk-left-out-for-two-seconds.md](bugs/disk-left-out-for-two-seconds.md): A disk that was left out for 2 s was emptied
- [disk-reads-all-busy.md](bugs/disk-reads-all-busy.md): Sixteen large readers made every read of a drive fail
- [disk-settings-depend-on-their-source.md](bugs/disk-settings-depend-on-their-source.md): Disk settings are misread in a file or a variable
- [do-not-store-was-ignored.md](bugs/do-not-store-was-ignored.md): A request that asked not to be stored was stored
- [documents-contradict-each-other.md](bugs/documents-contradict-each-other.md): The documents contradict each other (open)
- [down-left-disks.md](bugs/down-left-disks.md): `rangewell down` left the disks of `up --disk-size` behind
- [down-stopped-another-pool.md](bugs/down-stopped-another-pool.md): `rangewell down` stopped the nodes of another pool
- [down-went-by-spelling.md](bugs/down-went-by-spelling.md): `down` left the disks, or stopped the pool of another folder
- [drain-and-cancel-took-turns.md](bugs/drain-and-cancel-took-turns.md): A drain and its cancellation overruled each other until one timed out
- [drain-counted-a-node-just-cut-off.md](bugs/drain-counted-a-node-just-cut-off.md): A drain counted on a node that had just been cut off
- [drain-drops-last-replica.md](bugs/drain-drops-last-replica.md): A drain could drop what had become the last replica
- [drain-evicted-the-newest.md](bugs/drain-evicted-the-newest.md): A drain made the newest objects the first to be evicted
- [drain-filled-the-disk-records.md](bugs/drain-filled-the-disk-records.md): A drain evicted thousands from a drive that was five sixths empty
- [drain-forgot-a-left-out-drive.md](bugs/drain-forgot-a-left-out-drive.md): A drain said "empty" while one of its node's drives was left out
- [drain-gave-up-on-a-resting-drive.md](bugs/drain-gave-up-on-a-resting-drive.md): A drain gave up while another node's drive rested
- [drain-held-up-pins.md](bugs/drain-held-up-pins.md): A drain held up pins, prefetches and explains
- [drain-left-too-few-domains.md](bugs/drain-left-too-few-domains.md): A drain that left too few domains was not refused, and all puts then failed
- [drain-overtaken-by-a-cancel.md](bugs/drain-overtaken-by-a-cancel.md): The simulator blamed a drain for a cancel that overtook its answer
- [drain-overwrote-a-full-drive.md](bugs/drain-overwrote-a-full-drive.md): A drain overwrote a full drive beside an empty one
- [drain-used-freed-job.md](bugs/drain-used-freed-job.md): A drain never ended if objects were removed meanwhile
- [drain-vouched-for-itself.md](bugs/drain-vouched-for-itself.md): A draining node vouched for its own earlier run, and dropped the last replica
- [drive-held-too-soon-at-a-start.md](bugs/drive-held-too-soon-at-a-start.md): A drive that failed for a moment at a start gave false misses
- [drive-left-out-at-the-upgrade.md](bugs/drive-left-out-at-the-upgrade.md): A drive that is missing at its node's upgrade is emptied
- [earlier-pool-restored.md](bugs/earlier-pool-restored.md): A backup of an earlier pool brought removed objects back
- [earlier-release-takes-the-pool-over.md](bugs/earlier-release-takes-the-pool-over.md): A meta server that missed an upgrade took the pool over
- [early-layers-test-raced-the-damage.md](bugs/early-layers-test-raced-the-damage.md): The test of early layers raced the damage that it had planted
- [empty-ledger-took-kept-memory.md](bugs/empty-ledger-took-kept-memory.md): A server on an empty ledger made nodes drop their kept memory
- [empty-nodes-outvoted-a-survivor.md](bugs/empty-nodes-outvoted-a-survivor.md): Empty nodes began a new pool, which shut the survivor out
- [empty-reads-overflow.md](bugs/empty-reads-overflow.md): Empty reads overflowed a node's estimate of its link
- [end-of-a-read-went-astray.md](bugs/end-of-a-read-went-astray.md): Three faults in telling a node that a read has ended
- [ended-pins-left-two-last-copies.md](bugs/ended-pins-left-two-last-copies.md): An ended pin left two last copies, and got a resize refused
- [engine-test-timed-out.md](bugs/engine-test-timed-out.md): An engine's test timed out in CI
- [engine-tests-reused-a-closing-connection.md](bugs/engine-tests-reused-a-closing-connection.md): An engine's test failed by chance with "connection reset"
- [epoch-used-again-after-a-wipe.md](bugs/epoch-used-again-after-a-wipe.md): A wipe brought an epoch back, and a remove was undone
- [erased-state-came-back.md](bugs/erased-state-came-back.md): An erased user's state was saved again, or loaded
- [etcd-3-5-over-tls.md](bugs/etcd-3-5-over-tls.md): etcd 3.5.0 to 3.5.7 could not be reached over TLS
- [etcd-peer-port.md](bugs/etcd-peer-port.md): etcd, set up as the documents said, was open to strangers on its peer port
- [evicted-and-called-lost.md](bugs/evicted-and-called-lost.md): A miss blamed a node that had evicted the object
- [evicted-during-its-commit.md](bugs/evicted-during-its-commit.md): A put whose replicas were evicted during its commit failed in a healthy pool
- [evicted-in-mid-read.md](bugs/evicted-in-mid-read.md): Objects are evicted in the middle of their reads, beside an idle one
- [evicted-in-the-log-but-served.md](bugs/evicted-in-the-log-but-served.md): The replica log said "evicted" of replicas that stayed
- [evicted-while-read.md](bugs/evicted-while-read.md): An object was evicted while it was being read
- [evictions-without-a-lease.md](bugs/evictions-without-a-lease.md): One silent node made the others evict last copies while they held spares
- [example-guessed-the-states-shape.md](bugs/example-guessed-the-states-shape.md): The transformers example crashed on Qwen2 and on MLA models
- [experts-of-other-ranks.md](bugs/experts-of-other-ranks.md): Other data-parallel ranks' experts were no part of the weights' name
- [experts-under-eplb.md](bugs/experts-under-eplb.md): Under EPLB, vLLM 0.36 skipped other ranks' experts and needed no `model_id`
- [expired-early-after-a-silence.md](bugs/expired-early-after-a-silence.md): A node expired a new object early, after a long silence
- [expired-objects-evicted-live-ones.md](bugs/expired-objects-evicted-live-ones.md): Objects that had expired evicted live ones
- [extra-key-passes-for-an-adapter.md](bugs/extra-key-passes-for-an-adapter.md): In SGLang, a request with no adapter can save its state as an adapter's
- [failed-load-hung-vllm.md](bugs/failed-load-hung-vllm.md): One failed load hung vLLM for good
- [failed-put-destroys.md](bugs/failed-put-destroys.md): A put that took no effect destroyed the key's object
- [failed-read-taken-for-damage.md](bugs/failed-read-taken-for-damage.md): A read that failed or stalled was taken for damage, or for a blank drive
- [failed-stat-closes-the-ledger.md](bugs/failed-stat-closes-the-ledger.md): A passing error closed a SQLite ledger for good, or cost it rows
- [failed-thread-start-in-a-lookup.md](bugs/failed-thread-start-in-a-lookup.md): A thread that could not start might have ended the failover between etcd's members
- [failure-forgotten-during-a-hold.md](bugs/failure-forgotten-during-a-hold.md): A lost replica was never rebuilt if the other was held through a takeover
- [failure-forgotten-with-its-entry.md](bugs/failure-forgotten-with-its-entry.md): An object that a disk brings back stays at one replica
- [failure-taken-for-eviction.md](bugs/failure-taken-for-eviction.md): A lost replica was taken for an evicted one, and never rebuilt
- [failures-taken-for-evictions.md](bugs/failures-taken-for-evictions.md): Three ways in which a lost replica was not made again
- [false-miss-as-an-unlisted-node-restarts.md](bugs/false-miss-as-an-unlisted-node-restarts.md): A false miss as a node that only another server heard starts from its disk
- [fetches-from-drives.md](bugs/fetches-from-drives.md): Prefetches spun or displaced each other, and pins from drives were lost
- [file-size-limit.md](bugs/file-size-limit.md): Under `ulimit -f` a node died at its first put
- [first-gpu-call-late.md](bugs/first-gpu-call-late.md): The first call for a GPU ended 170 ms late
- [first-match-after-a-restart.md](bugs/first-match-after-a-restart.md): An engine's first match after the pool came back could miss
- [first-page-stops-the-pool.md](bugs/first-page-stops-the-pool.md): Flipped bits in a SQLite ledger's first page stopped the pool
- [first-request-with-prompt-logprobs.md](bugs/first-request-with-prompt-logprobs.md): A first request with `prompt_logprobs` ended the engine
- [first-server-back-changed-the-pool.md](bugs/first-server-back-changed-the-pool.md): A mistaken `--replicas` won if its server was the first back
- [first-tls-call-to-etcd-hung.md](bugs/first-tls-call-to-etcd-hung.md): With TLS, a new connection to etcd could hang until its timeout
- [fitted-length-hid-the-scaling.md](bugs/fitted-length-hid-the-scaling.md): `--max-model-len auto` shared state with an engine of another rotary scaling
- [flaky-drive-taken-for-bad-blocks.md](bugs/flaky-drive-taken-for-bad-blocks.md): A drive that failed reads at random had sound objects dropped
- [flapping-owner-refuses-puts.md](bugs/flapping-owner-refuses-puts.md): A meta server whose link flapped refused puts for reasons that were false of the pool
- [flood-evicts-a-small-tenant.md](bugs/flood-evicts-a-small-tenant.md): A flood of concurrent puts evicts what a small tenant is reading
- [forget-dropped-held-replicas.md](bugs/forget-dropped-held-replicas.md): `forget absent` destroyed held replicas
- [forget-emptied-a-sleeper.md](bugs/forget-emptied-a-sleeper.md): A lost `forget` cost a node that had fallen asleep earlier its objects
- [forget-in-a-full-ledger.md](bugs/forget-in-a-full-ledger.md): `forget` emptied a held disk if the new ledger was full
- [forgetting-another-node-costs-a-drive.md](bugs/forgetting-another-node-costs-a-drive.md): Forgetting another node, and then a wipe or restore, costs a left-out drive its objects
- [forgotten-history-was-believed.md](bugs/forgotten-history-was-believed.md): A history that the view log had forgotten passed for its own
- [forgotten-holder.md](bugs/forgotten-holder.md): A node that came back was told to drop an object's only replica
- [forgotten-node-after-a-wipe.md](bugs/forgotten-node-after-a-wipe.md): What a tester found after wiping the ledger
- [fork-during-a-threads-start.md](bugs/fork-during-a-threads-start.md): A child that was forked just after a connect could hang, under ASan
- [four-small-outages.md](bugs/four-small-outages.md): vanished writers, reused addresses, the guard in a container, and congestion control
- [fresh-copy-is-shed.md](bugs/fresh-copy-is-shed.md): A fresh copy of an object in use is shed
- [front-ends-hashes.md](bugs/front-ends-hashes.md): A front end's hashes kept a client's name for an image
- [full-disk.md](bugs/full-disk.md): Commands reported success on a full disk
- [full-drive-emptied.md](bugs/full-drive-emptied.md): A full drive was emptied by a restart
- [gave-up-on-a-healthy-holder.md](bugs/gave-up-on-a-healthy-holder.md): A read gave up on an intact replica
- [going-back-a-release.md](bugs/going-back-a-release.md): Removed objects returned after going back to 0.1.0 and upgrading again
- [gpu-copies-past-the-deadline.md](bugs/gpu-copies-past-the-deadline.md): A load into a GPU ended several kernels late
- [gpu-loads-starved-others.md](bugs/gpu-loads-starved-others.md): Two loads from a silent node held up every other load into that GPU
- [gpu-read-missed-a-rewritten-key.md](bugs/gpu-read-missed-a-rewritten-key.md): A read into a GPU said miss for a key that had been written again
- [guard-asked-localhost.md](bugs/guard-asked-localhost.md): A guard never let its member start if the others advertised `localhost`
- [guard-asked-the-grpc-port.md](bugs/guard-asked-the-grpc-port.md): A guard never started its member if etcd served HTTP at a port of its own
- [guard-listened-elsewhere.md](bugs/guard-listened-elsewhere.md): The guard did not listen where etcd would
- [guard-slow-after-a-power-cut.md](bugs/guard-slow-after-a-power-cut.md): The guard added 2 s to every power cut of etcd
- [guard-waited-for-good.md](bugs/guard-waited-for-good.md): The guard waited for good, though every member was up
- [guessed-quota.md](bugs/guessed-quota.md): One failed read of etcd's metrics could evict records
- [hand-written-tls.md](bugs/hand-written-tls.md): The hand-written TLS records were not TLS 1.3
- [hangup-frees-kept-memory.md](bugs/hangup-frees-kept-memory.md): SIGHUP freed a node's memory though it had a custodian
- [held-and-served-disk-is-emptied.md](bugs/held-and-served-disk-is-emptied.md): A disk that is both held and served is emptied by the next restart
- [held-disks-missed-a-new-pools-changes.md](bugs/held-disks-missed-a-new-pools-changes.md): Held disks missed a new pool's changes, and took a `forget` for one
- [held-drive-beside-drains-and-outages.md](bugs/held-drive-beside-drains-and-outages.md): A drive that came back stopped a pool without a ledger, and a drain left a held one behind
- [held-replicas-block-a-drain.md](bugs/held-replicas-block-a-drain.md): A drain of a node with held replicas never ended
- [held-replicas-evict-for-a-quota.md](bugs/held-replicas-evict-for-a-quota.md): Held replicas made a quota evict live objects
- [held-shard-dropped-for-a-later-label.md](bugs/held-shard-dropped-for-a-later-label.md): A held shard is dropped at a further repair of the log (fixed in part)
- [history-evicts-records.md](bugs/history-evicts-records.md): History in etcd, and puts that were refused, evicted most of a pool
- [hit-killed-an-embedding-server.md](bugs/hit-killed-an-embedding-server.md): A hit killed an embedding server
- [hit-with-another-requests-experts.md](bugs/hit-with-another-requests-experts.md): After a hit, SGLang returned another request's routed experts
- [hit-without-routed-experts.md](bugs/hit-without-routed-experts.md): A hit would end a vLLM server that returns routed experts
- [hold-outlasted-its-witnesses.md](bugs/hold-outlasted-its-witnesses.md): A hold outlasts the return of all its witnesses
- [hostile-tenant-was-never-heard.md](bugs/hostile-tenant-was-never-heard.md): The simulator's hostile tenant had not been heard since frames got checksums
- [hot-evicted-before-idle.md](bugs/hot-evicted-before-idle.md): A large put evicted objects that were being read, and kept idle ones
- [hot-objects-lost-their-place-on-disk.md](bugs/hot-objects-lost-their-place-on-disk.md): A crash lost just the most read objects of a drive
- [hot-objects-shed-behind-a-cut.md](bugs/hot-objects-shed-behind-a-cut.md): Objects that are being read lose a replica while their node cannot reach their owner
- [hub-cache-was-trusted.md](bugs/hub-cache-was-trusted.md): Weights in the hub's cache had a published commit's name, though they were not that commit's
- [huge-put-beside-views.md](bugs/huge-put-beside-views.md): A put that could not fit beside views evicted the rest, and was refused late
- [hung-drive-idled-the-other.md](bugs/hung-drive-idled-the-other.md): A drive whose writes hung kept a sound one idle
- [hurried-reads-refused-puts.md](bugs/hurried-reads-refused-puts.md): Reads with a few milliseconds had patient puts refused
- [hybrid-load-of-a-miss-raised.md](bugs/hybrid-load-of-a-miss-raised.md): `HybridCache.load` of a miss raised `KeyError`
- [identity-left-out-files.md](bugs/identity-left-out-files.md): An engine's identity left out files that its state depends on
- [identity-left-out-remote-code.md](bugs/identity-left-out-remote-code.md): An engine's identity left out code from another repository
- [idle-client-loses-the-pool.md](bugs/idle-client-loses-the-pool.md): An idle client lost the pool when the only meta server that it knew left
- [idle-connections-locked-engines-out.md](bugs/idle-connections-locked-engines-out.md): idle connections filled a token's share of a node
- [image-uuid-crossed-engines.md](bugs/image-uuid-crossed-engines.md): One user got another's answer by reusing an image's uuid on another engine
- [index-did-not-last.md](bugs/index-did-not-last.md): The index of checkpoints did not last as long as its state
- [init-skips-the-wait.md](bugs/init-skips-the-wait.md): `rangewell init` let a new pool serve while the old one's leases ran
- [instructions-that-failed.md](bugs/instructions-that-failed.md): Four instructions did not work
- [int32-page-ids-wrapped.md](bugs/int32-page-ids-wrapped.md): `kv.Pages` saved and loaded the wrong pages for ids of 32 bits
- [keeper-cut-off-from-the-meta-servers.md](bugs/keeper-cut-off-from-the-meta-servers.md): A repair took the spare of a keeper that was cut off from the meta servers
- [keeper-vouched-for-a-hung-drive.md](bugs/keeper-vouched-for-a-hung-drive.md): A keeper vouched for a drive whose writes had hung
- [keeper-with-a-failed-drive.md](bugs/keeper-with-a-failed-drive.md): Last sound copies were shed for a keeper whose drive had failed
- [kept-memory-of-a-stale-run.md](bugs/kept-memory-of-a-stale-run.md): A node that had missed nothing was made to drop its kept memory
- [key-files-not-followed.md](bugs/key-files-not-followed.md): A client did not follow its token file
- [keys-overwritten.md](bugs/keys-overwritten.md): `up` and `certs` overwrote a secret or an authority
- [labels-in-reverse.md](bugs/labels-in-reverse.md): Two labels were written in reverse, and a stop took 10 s
- [lapsed-node-stayed-out.md](bugs/lapsed-node-stayed-out.md): A node whose address was taken for ten minutes needed an operator
- [large-pins-ended-late.md](bugs/large-pins-ended-late.md): Python's `pin`, `prefetch` and `explain_many` ended half a second late
- [last-summary-never-rewritten.md](bugs/last-summary-never-rewritten.md): One failed write lost a segment's objects at the next restart
- [late-answers-keep-shards.md](bugs/late-answers-keep-shards.md): A meta server that heard the ledger late kept its shards, and served none
- [late-calls.md](bugs/late-calls.md): Calls ended late when their I/O thread was busy
- [late-in-a-fork.md](bugs/late-in-a-fork.md): Calls ended late while their process forked
- [late-in-untouched-memory.md](bugs/late-in-untouched-memory.md): A read into untouched memory ended seconds late
- [late-ledger-emptied-disks.md](bugs/late-ledger-emptied-disks.md): A ledger that was mounted 20 s late emptied every disk
- [late-news-of-a-restart.md](bugs/late-news-of-a-restart.md): A read did not wait for its only holder, whose restart was not yet known
- [late-when-preempted.md](bugs/late-when-preempted.md): Calls ended late when processors were short
- [late-witness-emptied-held-shards.md](bugs/late-witness-emptied-held-shards.md): A witness that came after the repair made held nodes drop their shards
- [late-witness-taken-for-a-fork.md](bugs/late-witness-taken-for-a-fork.md): After a plain wipe, every object was held until an operator acted
- [leads-evicted-the-young.md](bugs/leads-evicted-the-young.md): After touches, a full pool evicted its newest objects first
- [leases-end-while-a-pool-is-founded-again.md](bugs/leases-end-while-a-pool-is-founded-again.md): Leases that outlast an outage of the ledger can end as it comes back empty
- [ledger-file-readable.md](bugs/ledger-file-readable.md): Every user of a host could read the keys in a SQLite ledger
- [left-out-drive-undoes-a-new-pools-changes.md](bugs/left-out-drive-undoes-a-new-pools-changes.md): A drive that is left out beside an empty ledger undoes removes and replacements
- [leftovers-kept-puts-out.md](bugs/leftovers-kept-puts-out.md): After `init --replace`, puts were refused until every old record had been deleted
- [lent-pages-block-puts.md](bugs/lent-pages-block-puts.md): A read token kept all puts out with lent pages
- [less-memory-dropped-the-newest.md](bugs/less-memory-dropped-the-newest.md): A restart with less memory dropped the newest objects
- [less-memory-lost-last-copies.md](bugs/less-memory-lost-last-copies.md): A restart with less memory lost last copies beside an empty disk, and counted no eviction
- [library-upgrade-crashed-programs.md](bugs/library-upgrade-crashed-programs.md): Installing the new library crashed programs that were built with the last one
- [lifted-quota-returned.md](bugs/lifted-quota-returned.md): After a wipe, a server that had been paused put a lifted quota back
- [listing-guessed-at-a-remove.md](bugs/listing-guessed-at-a-remove.md): A listing lacked objects whose removes never took effect
- [lmcache-freed-a-request-twice.md](bugs/lmcache-freed-a-request-twice.md): Behind LMCache, a client that left during a load ended the engine
- [lmcache-kernels-unnamed.md](bugs/lmcache-kernels-unnamed.md): Behind LMCache, the identity left out how pages are packed
- [lmcache-keys-named-no-weights.md](bugs/lmcache-keys-named-no-weights.md): LMCache's keys named no weights
- [lmcache-mixed-adapters-and-weights.md](bugs/lmcache-mixed-adapters-and-weights.md): Behind LMCache, one LoRA request or a reload gave other engines wrong tokens
- [lmcache-paused-server.md](bugs/lmcache-paused-server.md): A paused LMCache server stored pages that had gone to another tenant
- [lmcache-ranks-shared-keys.md](bugs/lmcache-ranks-shared-keys.md): Ranks on two LMCache servers had the same keys
- [lmcache-stored-ahead-of-the-prefill.md](bugs/lmcache-stored-ahead-of-the-prefill.md): After a failed load, LMCache stored chunks that were not yet computed
- [lmcache-stored-null-pages.md](bugs/lmcache-stored-null-pages.md): LMCache stored pages that had left a sliding window
- [load-of-many-objects-raised.md](bugs/load-of-many-objects-raised.md): A load of a long chain of small objects raised `ValueError`
- [loans-outlasted-their-connections.md](bugs/loans-outlasted-their-connections.md): A put that needed over half of a node was refused for up to 10 s
- [lookups-took-every-descriptor.md](bugs/lookups-took-every-descriptor.md): Lookups of objects on dead nodes took a connection each
- [lost-receipts-undid-a-clear.md](bugs/lost-receipts-undid-a-clear.md): One damaged cell of receipts let a paused node bring cleared objects back
- [lowered-quota-crashed-diskless-nodes.md](bugs/lowered-quota-crashed-diskless-nodes.md): Setting a quota crashed each node that had copies and no disk
- [lowered-quota-missed.md](bugs/lowered-quota-missed.md): A node that is away for half a second misses a lowered quota
- [many-losses-pass-for-evictions.md](bugs/many-losses-pass-for-evictions.md): Most of a failed drive's replicas are never rebuilt after a takeover
- [many-ranges-refused.md](bugs/many-ranges-refused.md): Ranges that a small read accepts are refused in a large one
- [map-guard-repeated-after-a-wipe.md](bugs/map-guard-repeated-after-a-wipe.md): A change to the map landed on a map that its server had never seen
- [mapped-file-written-unseen.md](bugs/mapped-file-written-unseen.md): A write to a mapped file can leave its time unchanged
- [mapped-weights-overwritten.md](bugs/mapped-weights-overwritten.md): `cp` over a mapped adapter or model gave other engines wrong tokens
- [match-of-too-many-objects.md](bugs/match-of-too-many-objects.md): A match raised for a prompt of over 65,536 objects
- [match-outgrew-a-stat.md](bugs/match-outgrew-a-stat.md): `PrefixCache.match` raised on a chain of many large objects
- [member-from-disk-taken-for-known.md](bugs/member-from-disk-taken-for-known.md): A node that started from its disk caused false misses until its inventory ended
- [memory-for-disks.md](bugs/memory-for-disks.md): The check of `--memory` ignored what disks need
- [mended-etcd-member.md](bugs/mended-etcd-member.md): Mending a stray etcd member emptied the pool
- [merge-discarded-a-later-mark.md](bugs/merge-discarded-a-later-mark.md): A node discarded a drive's later mark
- [meta-server-that-clients-cannot-reach.md](bugs/meta-server-that-clients-cannot-reach.md): A client that could not reach one meta server could not put or remove its keys
- [miss-before-a-successors-report.md](bugs/miss-before-a-successors-report.md): An object on a restarted node's disk was a miss while that node's report was on its way
- [miss-while-a-holder-is-slow.md](bugs/miss-while-a-holder-is-slow.md): An object whose put had timed out was a miss while a slow node confirmed it
- [misses-beyond-a-partition.md](bugs/misses-beyond-a-partition.md): Reads said *miss* of objects that were being served beyond a partition
- [more-memory-than-there-is.md](bugs/more-memory-than-there-is.md): A node started with more memory than its host or container had
- [moved-before-a-label.md](bugs/moved-before-a-label.md): A crash lost labelled objects that had just been carried on
- [moved-ledger.md](bugs/moved-ledger.md): Moving a ledger, with one meta server left on the old one, takes the pool down
- [name-ends-in-half-a-character.md](bugs/name-ends-in-half-a-character.md): A namespace that ends in half a character aborted a build
- [name-server-kept-etcd-away.md](bugs/name-server-kept-etcd-away.md): A name server that hung kept meta servers from etcd
- [named-by-its-draft.md](bugs/named-by-its-draft.md): A vLLM engine could be named by its draft model alone
- [needless-repairs.md](bugs/needless-repairs.md): A needless repair can cost another object its spare
- [never-computed-blocks-saved.md](bugs/never-computed-blocks-saved.md): vLLM's connector saved blocks that no step had computed
- [new-node-hid-misses.md](bugs/new-node-hid-misses.md): A new node that one meta server could not hear made its evicted keys *unavailable*
- [new-objects-evicted-first.md](bugs/new-objects-evicted-first.md): A full pool evicted objects that had just been put, ahead of far older ones
- [new-pool-takes-a-live-pools-id.md](bugs/new-pool-takes-a-live-pools-id.md): A new pool takes a live pool's id from a reused disk, and the two mix
- [no-copies-onto-empty-drives.md](bugs/no-copies-onto-empty-drives.md): Repairs and drains stopped, though the drives were nearly empty
- [no-copy-from-a-slow-drive.md](bugs/no-copy-from-a-slow-drive.md): No repair or drain could copy from a slow drive
- [no-hardening-flags.md](bugs/no-hardening-flags.md): The build lacked the distribution's hardening flags
- [no-miss-without-nodes.md](bugs/no-miss-without-nodes.md): With no node up at all, an object never became a miss
- [no-room-beside-plenty.md](bugs/no-room-beside-plenty.md): Drains, repairs, shrinks and pins found no room beside plenty
- [no-takeover-while-etcd-is-slow.md](bugs/no-takeover-while-etcd-is-slow.md): With an etcd that took half a second, no meta server took over or joined
- [no-wait-for-a-restarted-holders-lease.md](bugs/no-wait-for-a-restarted-holders-lease.md): A read gave up on a restarted holder during a takeover
- [node-becomes-unreachable.md](bugs/node-becomes-unreachable.md): Repairs went to a node that had stopped answering at its address
- [not-serving-after-a-change-of-the-map.md](bugs/not-serving-after-a-change-of-the-map.md): A sound pool is not `serving` just after its map has changed
- [noticed-wipe-undoes-removes.md](bugs/noticed-wipe-undoes-removes.md): Removed objects return after a wipe that the pool notices
- [objects-in-use-overwritten-as-unread.md](bugs/objects-in-use-overwritten-as-unread.md): Objects in use leave memory first, and are then overwritten as unread
- [old-backup-taken-for-a-fork.md](bugs/old-backup-taken-for-a-fork.md): Restoring an older backup emptied a node that had missed one remove
- [old-copy-beside-its-disk.md](bugs/old-copy-beside-its-disk.md): An old copy of a disk cost its original's objects
- [old-disk-votes.md](bugs/old-disk-votes.md): An etcd member that voted with an old disk had the nodes drop everything
- [old-etcd-disk-overwrote-the-ledger.md](bugs/old-etcd-disk-overwrote-the-ledger.md): One old etcd disk overwrote the recovered ledger
- [old-ledger-was-not-retired.md](bugs/old-ledger-was-not-retired.md): The old ledger could be served again after a recovery
- [old-slabs-kept.md](bugs/old-slabs-kept.md): A tenant kept memory that the node had given up
- [old-timeouts-refused-a-burst.md](bugs/old-timeouts-refused-a-burst.md): Calls that had timed out seconds before made a later put *busy*
- [older-server-poisoned-marks.md](bugs/older-server-poisoned-marks.md): After a wipe in mid-upgrade, meta servers refused every node
- [one-absent-node-failed-a-batch.md](bugs/one-absent-node-failed-a-batch.md): One absent node failed a batch's pins on the others
- [one-address-of-a-name.md](bugs/one-address-of-a-name.md): One dead meta server behind a name kept every new client and node out
- [one-bad-certificate.md](bugs/one-bad-certificate.md): One server's expired certificate denied a share of all keys
- [one-death-stalled-all-puts.md](bugs/one-death-stalled-all-puts.md): Among a million objects, one node's death stopped all puts for 20 s
- [one-domain-twice-in-a-replica-set.md](bugs/one-domain-twice-in-a-replica-set.md): A replica set named one failure domain twice, so a shed replica was made again
- [one-flag-changes-the-pool.md](bugs/one-flag-changes-the-pool.md): One meta server with `--replicas 1` changed the pool for good
- [one-key-two-versions.md](bugs/one-key-two-versions.md): A read that named a key twice mixed two versions of it
- [one-link-hid-evictions.md](bugs/one-link-hid-evictions.md): One broken link left evicted keys neither readable nor writable
- [one-node-took-all-repairs.md](bugs/one-node-took-all-repairs.md): The emptiest node was given every repair, though it failed them all
- [one-put-after-a-drain-evicts-all.md](bugs/one-put-after-a-drain-evicts-all.md): After a drain, one put makes a quota evict the whole namespace
- [one-servers-lost-ledger-ended-calls.md](bugs/one-servers-lost-ledger-ended-calls.md): One server's lost ledger ended calls
- [one-slow-block-held-a-drive.md](bugs/one-slow-block-held-a-drive.md): One slow block kept a sound drive out until a restart
- [one-value-many-spellings.md](bugs/one-value-many-spellings.md): Quotes, blanks and byte-order marks changed what a setting meant
- [only-server-got-too-few-replicas.md](bugs/only-server-got-too-few-replicas.md): A pool's only meta server asked for three replicas, and puts got two
- [open-to-other-users.md](bugs/open-to-other-users.md): Any user of the host could read and replace a local pool's objects
- [openssl-settings-abort-the-client.md](bugs/openssl-settings-abort-the-client.md): OpenSSL's settings can abort the client's process
- [outgoing-replicas-not-counted.md](bugs/outgoing-replicas-not-counted.md): A restart evicted from a namespace within its quota, and another stayed at four times its own
- [own-ledger-emptied-held-disks.md](bugs/own-ledger-emptied-held-disks.md): A pool's own ledger emptied the disks that were held for it
- [page-queries-fed-a-shortage.md](bugs/page-queries-fed-a-shortage.md): The check for untouched huge pages made a shortage of processors worse
- [pause-sent-the-nodes-to-the-old-file.md](bugs/pause-sent-the-nodes-to-the-old-file.md): A short pause sent the nodes to a server on a moved ledger's old file
- [paused-custodian-cost-the-memory.md](bugs/paused-custodian-cost-the-memory.md): A custodian that was paused for 5 s cost its node all its objects
- [paused-in-a-commit.md](bugs/paused-in-a-commit.md): A put waits seconds for a node that is paused in its commit (open)
- [paused-node-forgets-servers.md](bugs/paused-node-forgets-servers.md): A node that woke from a long pause forgot a healthy meta server
- [pins-had-two-owners.md](bugs/pins-had-two-owners.md): Ended pins came back, and refused ones were kept
- [pool-flag-ignored.md](bugs/pool-flag-ignored.md): `RANGEWELL_POOL` outranked `--pool`, so `rm` removed from the wrong pool
- [preempted-put-was-unavailable.md](bugs/preempted-put-was-unavailable.md): A huge put that lost its memory was *unavailable*, and not *busy*
- [preempted-while-read.md](bugs/preempted-while-read.md): Another namespace's put evicted the one object that was being read
- [prepared-date-replaced-the-committed.md](bugs/prepared-date-replaced-the-committed.md): A node's short pause failed puts that had a `ttl`
- [probe-stopped-a-starting-node.md](bugs/probe-stopped-a-starting-node.md): The chart's liveness probe stopped a node that waited for a stalled drive
- [processor-changed-under-vllm.md](bugs/processor-changed-under-vllm.md): vLLM saved one processor's state under another's name
- [promotion-overwrote-the-drive.md](bugs/promotion-overwrote-the-drive.md): Reads alone evicted objects from a full drive
- [prompts-service-admitted-any-local-user.md](bugs/prompts-service-admitted-any-local-user.md): The prompts service let any local user into a pool without a secret
- [protocol-changed-under-one-number.md](bugs/protocol-changed-under-one-number.md): The protocol changed while its number stayed 6
- [put-after-reads-evicted.md](bugs/put-after-reads-evicted.md): After reads, one put evicted beside an idle drive
- [put-gave-up-before-its-abort.md](bugs/put-gave-up-before-its-abort.md): A put gave up when only a meta server was killed
- [put-gives-up-before-the-recheck.md](bugs/put-gives-up-before-the-recheck.md): A put gives up just after a slow node's link is mended
- [put-in-doubt-counts-a-dead-replica.md](bugs/put-in-doubt-counts-a-dead-replica.md): A put in doubt returned true with replicas that never existed together
- [put-in-doubt-waited-for-no-repair.md](bugs/put-in-doubt-waited-for-no-repair.md): A put in doubt waited for a repair that never came
- [put-many-raised-for-a-lone-object.md](bugs/put-many-raised-for-a-lone-object.md): `put_many` raised for an oversized object only when it was alone
- [put-many-refused-itself.md](bugs/put-many-refused-itself.md): The large objects of a `put_many` refused each other
- [put-many-with-attributes-ends-late.md](bugs/put-many-with-attributes-ends-late.md): `put_many` with large attributes ends late
- [put-over-a-new-quota.md](bugs/put-over-a-new-quota.md): An object larger than a new quota is taken, and the namespace is emptied
- [put-refused-for-a-lifted-quota.md](bugs/put-refused-for-a-lifted-quota.md): A put was refused for a quota that had just been raised
- [put-refused-on-an-old-check.md](bugs/put-refused-on-an-old-check.md): A put was refused for a check of a node's address that was already out of date
- [put-true-though-never-readable-together.md](bugs/put-true-though-never-readable-together.md): A put was true though its replicas were never readable at one time
- [put-true-with-a-dead-replica.md](bugs/put-true-with-a-dead-replica.md): A put returned true with a replica that was dead
- [puts-busy-after-a-cut.md](bugs/puts-busy-after-a-cut.md): Puts were *busy* after the faults were over
- [puts-give-up-as-a-cut-ends.md](bugs/puts-give-up-as-a-cut-ends.md): Puts that waited through a cut fail at the moment it ends
- [puts-queued-for-a-paused-node.md](bugs/puts-queued-for-a-paused-node.md): Puts queued for a paused node, and timed out
- [python-drain-overrules-cancel.md](bugs/python-drain-overrules-cancel.md): Python's `drain` overruled a cancel
- [queued-puts-blame-nodes.md](bugs/queued-puts-blame-nodes.md): Puts that waited for their own client blamed healthy nodes
- [quota-calls-not-forwarded.md](bugs/quota-calls-not-forwarded.md): Quota calls and touches did not get round an unreachable meta server
- [quota-lifted-after-a-wipe-returns.md](bugs/quota-lifted-after-a-wipe-returns.md): A quota that was lifted after a wipe returns, and evicts
- [quotas-loosened-by-holds-and-disks.md](bugs/quotas-loosened-by-holds-and-disks.md): Two fixes let a namespace exceed its quota (open)
- [quotas-off-after-a-wipe.md](bugs/quotas-off-after-a-wipe.md): No quota is enforced after a wipe while a meta server is gone
- [read-objects-overwritten.md](bugs/read-objects-overwritten.md): Objects that had been read were overwritten on an idle drive, or after a restart
- [read-of-a-replaced-key-hung.md](bugs/read-of-a-replaced-key-hung.md): A whole read of a replaced key hung while no owner could answer
- [reader-freezes-node.md](bugs/reader-freezes-node.md): A read token dropped a node out of the pool
- [readers-keep-puts-out.md](bugs/readers-keep-puts-out.md): Readers kept every put out
- [reads-fail-in-a-long-takeover.md](bugs/reads-fail-in-a-long-takeover.md): With a million objects, a rolling restart of the meta servers failed reads
- [reads-failed-through-a-failover.md](bugs/reads-failed-through-a-failover.md): Reads with a healthy holder failed through a failover
- [reads-took-objects-off-a-drive.md](bugs/reads-took-objects-off-a-drive.md): Reads alone took labelled objects off a full drive
- [rebuild-kept-the-pool-closed.md](bugs/rebuild-kept-the-pool-closed.md): A pool that rebuilt its records stayed closed for too long
- [recalled-tombstones-count-as-missed.md](bugs/recalled-tombstones-count-as-missed.md): A second wipe counts recalled changes as missed (open)
- [recalled-tombstones-look-new.md](bugs/recalled-tombstones-look-new.md): A wipe and then a restore empty the disks of a node that missed no change
- [records-evicted-objects-in-use.md](bugs/records-evicted-objects-in-use.md): Full records evicted a drive's objects in the order of their puts
- [records-of-vanished-shards.md](bugs/records-of-vanished-shards.md): After `init --replace` with fewer shards, the old records blocked all puts
- [records-pushed-others-off-a-disk.md](bugs/records-pushed-others-off-a-disk.md): One namespace's records pushed others' objects off a drive that had room
- [recover-took-any-failure-for-a-death.md](bugs/recover-took-any-failure-for-a-death.md): `recover --yes` took a meta server that it could not reach for dead
- [recover-with-keep-destroyed-the-pool.md](bugs/recover-with-keep-destroyed-the-pool.md): `recover --keep-unproved` destroyed the running pool, and its plan did not say so
- [registry-deleted-too-soon.md](bugs/registry-deleted-too-soon.md): A server that no node had found deleted the registry, and healthy replicas were then repaired
- [remark-revoked-a-token.md](bugs/remark-revoked-a-token.md): A remark in the secret file revoked a token
- [remove-after-keep-was-undone.md](bugs/remove-after-keep-was-undone.md): A remove just after `recover --keep-unproved` was undone
- [remove-joined-a-clear.md](bugs/remove-joined-a-clear.md): A remove that joined a clear was acknowledged with no tombstone for disks
- [remove-said-false-of-a-held-object.md](bugs/remove-said-false-of-a-held-object.md): A remove said *false* of an object that it ended
- [remove-says-false-for-a-silent-holder.md](bugs/remove-says-false-for-a-silent-holder.md): After a cold takeover, a remove of an object whose only holder is silent says *false*
- [removes-waited-for-a-rolling-restart.md](bugs/removes-waited-for-a-rolling-restart.md): After a node's death, removes waited until a rolling restart was over
- [renewals-judged-by-the-leaf.md](bugs/renewals-judged-by-the-leaf.md): Four faults in how a server judged its own certificate
- [repair-did-not-wait-for-running-witnesses.md](bugs/repair-did-not-wait-for-running-witnesses.md): A log was repaired without the witnesses that were running
- [repair-that-nearly-fits.md](bugs/repair-that-nearly-fits.md): A repair that nearly filled a node was tried for ever
- [repaired-log-bars-sound-replicas.md](bugs/repaired-log-bars-sound-replicas.md): A wipe, a restore or one lost write of the ledger costs sound replicas (partly open)
- [repairs-crawled.md](bugs/repairs-crawled.md): Repairs crawled after a short cut, beside a slow node, and after many reviews
- [repairs-evict-last-copies.md](bugs/repairs-evict-last-copies.md): Repairs and drains destroyed other objects' last copies
- [repairs-evict-when-no-disk-is-heard-of.md](bugs/repairs-evict-when-no-disk-is-heard-of.md): Repairs make a quota evict whole objects, if the owner has heard of no node with a disk
- [repairs-missed-or-late.md](bugs/repairs-missed-or-late.md): Repairs were missed, made twice, or too late to save objects
- [repeated-key-won-twice.md](bugs/repeated-key-won-twice.md): Two repeats of a key in `put_many` could both be true
- [replace-beside-a-cut-off-server.md](bugs/replace-beside-a-cut-off-server.md): `init --replace` succeeded while a cut-off meta server kept the old objects readable
- [replace-returns-early.md](bugs/replace-returns-early.md): `init --replace` returns while old objects are still read
- [replicas-differ-between-servers.md](bugs/replicas-differ-between-servers.md): A meta server restarted without `--replicas 3` acknowledged puts with two replicas
- [reset-fails-behind-lmcache.md](bugs/reset-fails-behind-lmcache.md): Behind LMCache, a reset or a pause of running requests often failed
- [reset-fails-beside-saves.md](bugs/reset-fails-beside-saves.md): vLLM's reset of running requests failed while saves were under way
- [reset-greeting-made-a-twin.md](bugs/reset-greeting-made-a-twin.md): A greeting on a reset connection made one node into two, and shards then gave no miss for good
- [resize-goes-on-after-its-caller.md](bugs/resize-goes-on-after-its-caller.md): A resize goes on for a moment after its caller has gone (open)
- [restart-evicted-for-the-allowance.md](bugs/restart-evicted-for-the-allowance.md): A restart evicted objects for the allowance of keys and attributes
- [restart-lost-a-held-drives-last-saves.md](bugs/restart-lost-a-held-drives-last-saves.md): A clean restart lost what a held drive had saved since its last label
- [restart-shed-objects-in-use.md](bugs/restart-shed-objects-in-use.md): A restart shed the spares of objects in use
- [restarted-hung-node-kept-out.md](bugs/restarted-hung-node-kept-out.md): A hung node that was restarted was kept out for 7 s
- [restarts-stalled-long-after-a-wipe.md](bugs/restarts-stalled-long-after-a-wipe.md): Long after a power cut or a wipe, each restart of a meta server stalled puts for 5 s (open)
- [restore-believes-stale-kept-memory.md](bugs/restore-believes-stale-kept-memory.md): After a restore, stale kept memory was believed, and removed objects returned
- [restore-with-a-caught-up-revision.md](bugs/restore-with-a-caught-up-revision.md): An undeclared restore could stop the pool for good
- [restored-snapshot-brought-back-a-quota.md](bugs/restored-snapshot-brought-back-a-quota.md): A restored snapshot did not halt the pool, and a lifted quota evicted
- [retrying-callback-hung-a-close.md](bugs/retrying-callback-hung-a-close.md): A `done` that always called again kept its client from closing
- [returning-drive-holds-the-whole-node.md](bugs/returning-drive-holds-the-whole-node.md): Mounting a left-out drive again makes all its node's older objects misses
- [reused-process-id.md](bugs/reused-process-id.md): Tests took a stranger for the server that they had killed
- [revocation-ignored.md](bugs/revocation-ignored.md): A revocation was ignored while a TLS file was unusable
- [revocation-lost-to-its-spelling.md](bugs/revocation-lost-to-its-spelling.md): A token stayed valid after `revoke a # note` or `revoke a,b`
- [revocations-evict.md](bugs/revocations-evict.md): Revocations made nodes evict that had room
- [rings-outlive-charge.md](bugs/rings-outlive-charge.md): Rings outlived their charge
- [rival-pools-kept-the-servers-down.md](bugs/rival-pools-kept-the-servers-down.md): Nodes of another pool kept the servers down, though a running process knew better
- [roll-call-showed-other-tenants.md](bugs/roll-call-showed-other-tenants.md): One tenant's admin token was shown the others' names and quotas
- [rollback-ends-a-hold.md](bugs/rollback-ends-a-hold.md): Going back to an older release ended a hold
- [rollback-undid-revocations.md](bugs/rollback-undid-revocations.md): `helm rollback` undid a revocation
- [rollout-of-a-new-port-emptied-the-pool.md](bugs/rollout-of-a-new-port-emptied-the-pool.md): A rollout of a new port or disk size emptied the pool, and one could stall beside a restarting custodian
- [rollout-outran-the-drain.md](bugs/rollout-outran-the-drain.md): A Kubernetes rollout stopped nodes whose drains had failed
- [rollout-stops-nodes-of-tainted-hosts.md](bugs/rollout-stops-nodes-of-tainted-hosts.md): A rollout stopped the nodes of tainted hosts for good, and stalled at a dead one
- [rollout-went-by-an-old-template.md](bugs/rollout-went-by-an-old-template.md): A rollout could judge a new revision by the old template
- [rotary-scaling-by-length.md](bugs/rotary-scaling-by-length.md): Engines shared state whose rotary scaling depends on a prompt's length
- [rotten-label-emptied-a-drive.md](bugs/rotten-label-emptied-a-drive.md): One flipped bit in a label cost a drive half of its objects
- [rounded-record.md](bugs/rounded-record.md): A record could be judged differently from its file
- [same-hash.md](bugs/same-hash.md): Two namespaces with one hash read each other's bytes
- [save-over-a-quota-raised-value-error.md](bugs/save-over-a-quota-raised-value-error.md): A save that exceeded a quota raised `ValueError`
- [saved-after-the-last-label.md](bugs/saved-after-the-last-label.md): A replica vanished in a graceful restart, if its save ended after the last label
- [search-for-saved-replicas-gave-up.md](bugs/search-for-saved-replicas-gave-up.md): A put evicted beside replicas that a drive had already
- [second-loss-of-writes.md](bugs/second-loss-of-writes.md): A second loss of the ledger's writes, while the new pool waited, dropped everything
- [seeds-that-still-fail.md](bugs/seeds-that-still-fail.md): Four of 162,000 seeds failed
- [seen-restore-was-trusted.md](bugs/seen-restore-was-trusted.md): A restored log was trusted by the server that saw the restore
- [self-checks-and-pins-answered-falsely.md](bugs/self-checks-and-pins-answered-falsely.md): A pin's answer ignored a shorter ttl, and the self-checks failed falsely or left objects behind
- [served-replicas-called-held.md](bugs/served-replicas-called-held.md): `status` called served replicas held
- [server-back-at-once-from-a-power-cut.md](bugs/server-back-at-once-from-a-power-cut.md): A meta server that was back at once from a power cut failed reads for a second
- [server-blamed-nodes-for-its-own-dials.md](bugs/server-blamed-nodes-for-its-own-dials.md): A meta server that was out of descriptors called every node unreachable
- [server-comes-back-in-another-pool.md](bugs/server-comes-back-in-another-pool.md): A meta server that came back in another pool answered its old pool's clients
- [server-exits-for-good.md](bugs/server-exits-for-good.md): A meta server that met a locked ledger was never started again
- [servers-that-join-at-a-bad-moment.md](bugs/servers-that-join-at-a-bad-moment.md): Meta servers that joined, or died, at a bad moment
- [serving-without-puts.md](bugs/serving-without-puts.md): `status` said `serving` when no put could work
- [settings-lost-in-a-wipe.md](bugs/settings-lost-in-a-wipe.md): A wipe reset quotas and settings that a running server knew
- [settings-that-gave-wrong-tokens.md](bugs/settings-that-gave-wrong-tokens.md): Four settings that could give wrong tokens, or end the engine
- [sglang-burst-loses-its-hits.md](bugs/sglang-burst-loses-its-hits.md): A burst of prompts lost half of its hits in a healthy pool
- [sglang-loads-queue.md](bugs/sglang-loads-queue.md): With slow nodes, SGLang's requests wait many times `load_timeout`
- [sglang-matches-queue.md](bugs/sglang-matches-queue.md): With a slow meta server, SGLang's requests waited for each other's matches (open)
- [sglang-saves-queue.md](bugs/sglang-saves-queue.md): SGLang's saves held its memory for many times `save_timeout`
- [sglang-update-keeps-old-state.md](bugs/sglang-update-keeps-old-state.md): With nodes paused, SGLang kept the old weights' state through an update
- [sglang-write-back-died-in-a-stall.md](bugs/sglang-write-back-died-in-a-stall.md): SGLang with `write_back` ended itself when the pool stalled
- [shards-moved-back-too-soon.md](bugs/shards-moved-back-too-soon.md): Shards moved back before the waiting puts had been served
- [short-lived-node-stalled-puts.md](bugs/short-lived-node-stalled-puts.md): A node that died just after each start stopped all puts
- [short-loss-of-writes.md](bugs/short-loss-of-writes.md): A short loss of the ledger's writes went unnoticed, lost puts and undid a remove
- [short-prefills-lengthened-loads.md](bugs/short-prefills-lengthened-loads.md): After hits in its own cache, vLLM waited far too long for a slow load
- [short-slice-inherited.md](bugs/short-slice-inherited.md): A thread that a callback started kept the timer thread's short time slice
- [shrinks-lost-objects-beside-room.md](bugs/shrinks-lost-objects-beside-room.md): Shrinks lost objects beside room, or never ended
- [slow-drive-delays-a-start.md](bugs/slow-drive-delays-a-start.md): A slow drive delays its node's start for longer than a stalled one
- [slow-drive-never-given-up.md](bugs/slow-drive-never-given-up.md): A drive that answered too late for any reader was never given up
- [slow-exit-on-sigterm.md](bugs/slow-exit-on-sigterm.md): A meta server took over 5 s to exit
- [slow-flush-stopped-saves.md](bugs/slow-flush-stopped-saves.md): A slow flush stopped all saves
- [slow-holder.md](bugs/slow-holder.md): A long read stuck to a slow holder, and timed out
- [slow-link-delays-expiry.md](bugs/slow-link-delays-expiry.md): Behind a very slow link, an expired object is read too long
- [slow-log-slows-a-node.md](bugs/slow-log-slows-a-node.md): A slow or stalled log slowed its server
- [slow-name-kept-engines-away.md](bugs/slow-name-kept-engines-away.md): An engine never used a pool whose name was slow to resolve
- [slow-put-after-takeover.md](bugs/slow-put-after-takeover.md): After a takeover, a key with no replica left was unavailable for 10 s
- [small-drive-rewrote-itself.md](bugs/small-drive-rewrote-itself.md): A small drive rewrote itself until its budget was spent, and each start renewed that
- [small-gaps-in-fixes.md](bugs/small-gaps-in-fixes.md): Small gaps in four fixes (open)
- [socket-names-taken.md](bugs/socket-names-taken.md): Another user took a socket's name, and a node lost its memory or its clients
- [sockets-for-good.md](bugs/sockets-for-good.md): After one refused mapping, a busy client never shared memory again
- [sound-disk-emptied.md](bugs/sound-disk-emptied.md): A sound disk was emptied beside kept memory, or beside an older disk
- [spares-outlived-a-restarted-keeper.md](bugs/spares-outlived-a-restarted-keeper.md): Last copies could be shed for seconds after their keeper had restarted
- [spares-outlived-shedding.md](bugs/spares-outlived-shedding.md): Spares were still shed after `--shedding off`
- [spent-budget-overwrote-objects-in-use.md](bugs/spent-budget-overwrote-objects-in-use.md): A drive that lived on its daily budget overwrote objects in use
- [split-by-a-moved-ledger.md](bugs/split-by-a-moved-ledger.md): A slip while a SQLite ledger was moved split the pool, or emptied it
- [split-gguf-named-by-one-shard.md](bugs/split-gguf-named-by-one-shard.md): A split GGUF was named by one of its shards
- [stale-claim.md](bugs/stale-claim.md): A replaced server claimed its old shards in a new pool, and their objects were dropped
- [stale-drain-orders.md](bugs/stale-drain-orders.md): An old order to cancel undid a finished drain, and an old report ended one
- [stale-holder-tells-of-a-mended-loss.md](bugs/stale-holder-tells-of-a-mended-loss.md): A holder that was away tells a new owner of a loss that had been made good
- [stale-stat.md](bugs/stale-stat.md): `stat` described a removed version
- [stall-readmits-a-cut-off-server.md](bugs/stall-readmits-a-cut-off-server.md): Every stall of the ledger gave shards to a meta server that no node reached
- [stalled-log-freezes-a-node.md](bugs/stalled-log-freezes-a-node.md): A stalled reader of the log froze a server
- [stalled-reads-memory.md](bugs/stalled-reads-memory.md): Stalled reads made a node hold gigabytes
- [stalled-snapshot-evicts.md](bugs/stalled-snapshot-evicts.md): A stalled snapshot of one etcd member made puts evict records
- [stalls-put-off-repairs.md](bugs/stalls-put-off-repairs.md): Short stalls of the ledger put repairs off for good
- [status-page-shows-hot-objects.md](bugs/status-page-shows-hot-objects.md): Without a secret, the status page shows single objects
- [stop-during-a-close-used-freed-memory.md](bugs/stop-during-a-close-used-freed-memory.md): Stopping a call while its client closed used freed memory
- [stop-needed-memory-twice.md](bugs/stop-needed-memory-twice.md): SIGTERM took more memory than a node's limit
- [stop-ran-out-of-descriptors.md](bugs/stop-ran-out-of-descriptors.md): SIGTERM ran out of descriptors, and kept nothing
- [stop-string-saved-nothing.md](bugs/stop-string-saved-nothing.md): A vLLM request that ended on a stop string saved nothing
- [stop-token-shown.md](bugs/stop-token-shown.md): An answer of one token showed its stop token
- [stranded-reads-refuse-others.md](bugs/stranded-reads-refuse-others.md): Reads that waited for one failed node got a client's other reads refused
- [stranger-ends-a-pool.md](bugs/stranger-ends-a-pool.md): One node of another pool could end a healthy pool
- [stranger-key-exchange.md](bugs/stranger-key-exchange.md): A stranger stopped a TLS pool with 30 packets a second
- [stray-etcd-member.md](bugs/stray-etcd-member.md): One etcd member that was started as a cluster of its own emptied the pool
- [stray-replica-after-the-faults.md](bugs/stray-replica-after-the-faults.md): A node holds a stray replica long after the last fault
- [stray-server-that-no-node-dials.md](bugs/stray-server-that-no-node-dials.md): A meta server with an old ledger, which no node dialed, told clients "miss"
- [stuck-token-file.md](bugs/stuck-token-file.md): A token file that blocked hung `close()` and held up forks
- [successor-told-too-soon.md](bugs/successor-told-too-soon.md): A namespace at its quota lost a replica when holders changed twice
- [sum-of-different-moments.md](bugs/sum-of-different-moments.md): A drain evicted from a namespace that was within its quota
- [sums-crowded-etcd.md](bugs/sums-crowded-etcd.md): Records crowded etcd before any was evicted, and most puts were then refused
- [surplus-copies-counted.md](bugs/surplus-copies-counted.md): A node that returned cost a namespace near its quota its oldest objects
- [surplus-copies-make-a-drain-evict.md](bugs/surplus-copies-make-a-drain-evict.md): A drain or a crash makes a quota evict, when surplus copies replace replicas on a disk
- [sync-forgotten-by-a-restore.md](bugs/sync-forgotten-by-a-restore.md): A sync that a restore had forgotten hid a missed remove
- [takeover-read-all-logs.md](bugs/takeover-read-all-logs.md): A takeover in a large pool stalled on one page of the ledger
- [tenant-overflows-the-log.md](bugs/tenant-overflows-the-log.md): One tenant's changes overflow the log that all share
- [three-blocks-for-just-over-one.md](bugs/three-blocks-for-just-over-one.md): The room for copies ignored that 4,097 bytes take three blocks
- [tighter-quotas-evicted.md](bugs/tighter-quotas-evicted.md): Tighter quotas made drains and reads cost objects
- [token-for-brackets.md](bugs/token-for-brackets.md): A token for the namespace `[*]` opened every namespace
- [torch-tensors-stored-wrongly.md](bugs/torch-tensors-stored-wrongly.md): Some torch tensors were stored wrongly, or crashed the process
- [torn-summary-lost-labelled-objects.md](bugs/torn-summary-lost-labelled-objects.md): A loss of power lost objects that were labelled long before
- [touch-did-not-move-the-young.md](bugs/touch-did-not-move-the-young.md): A namespace at its quota evicted first what it had just touched
- [touch-queue.md](bugs/touch-queue.md): Touches queued without limit
- [transformers-example-followed-the-models-settings.md](bugs/transformers-example-followed-the-models-settings.md): The transformers example gave wrong tokens for some models' own settings
- [transformers-example-ignored-the-configuration.md](bugs/transformers-example-ignored-the-configuration.md): The transformers example ignored the model's configuration
- [transformers-example-needed-the-pool.md](bugs/transformers-example-needed-the-pool.md): The transformers example failed with the pool down
- [ttl-began-before-the-commit.md](bugs/ttl-began-before-the-commit.md): A `ttl` began before the commit
- [twin-meta-server.md](bugs/twin-meta-server.md): A twin of a meta server took its place at its next restart
- [twin-node.md](bugs/twin-node.md): A second process under a node's address destroyed its last copies, and let a removed version be read
- [twin-wins-the-address.md](bugs/twin-wins-the-address.md): A twin won a node's address whenever that node stalled or restarted
- [two-pods-on-one-machine.md](bugs/two-pods-on-one-machine.md): Two pods on one machine counted as two failure domains
- [two-pools-in-one-list.md](bugs/two-pools-in-one-list.md): With another pool's meta server in their list, clients and new nodes went over to it
- [two-runs-of-the-model.md](bugs/two-runs-of-the-model.md): Two runs of the model revived a removed version, and the product could do both
- [two-source-addresses.md](bugs/two-source-addresses.md): Removed objects were read again when two servers saw a node at different source addresses
- [unacceptable-certificate-taken.md](bugs/unacceptable-certificate-taken.md): A server took up a certificate that nobody could accept
- [unavailable-during-a-slow-remove.md](bugs/unavailable-during-a-slow-remove.md): Reads are unavailable during a remove that is only slow
- [unavailable-just-after-an-eviction.md](bugs/unavailable-just-after-an-eviction.md): An object that had just been evicted was *unavailable*, and not a miss
- [uneven-shards-evict.md](bugs/uneven-shards-evict.md): A shard with more than its share of the keys evicted them from an almost empty ledger
- [unfinished-put-called-evicted.md](bugs/unfinished-put-called-evicted.md): An heir called an unfinished put evicted, though its holders had died
- [unmounted-drive-was-replaced.md](bugs/unmounted-drive-was-replaced.md): A held drive that was unmounted for a moment was given up
- [unreachable-meta-server.md](bugs/unreachable-meta-server.md): A meta server with a wrong secret or address took a share of the shards, for good
- [unreachable-node.md](bugs/unreachable-node.md): Copies went to a node that nobody could reach
- [unusable-certificate-taken-up.md](bugs/unusable-certificate-taken-up.md): A server took up a renewed certificate that could not work
- [unwitnessed-remove-undone.md](bugs/unwitnessed-remove-undone.md): A wipe undid a remove that no node had witnessed
- [up-and-token-overwrote-keys.md](bugs/up-and-token-overwrote-keys.md): `up` overwrote a key and a token, and `token -o` the pool's secret
- [up-deleted-a-crashed-pool.md](bugs/up-deleted-a-crashed-pool.md): After a crash, `up` deleted the pool's disks and ledger
- [up-killed-early-and-recover-as-root.md](bugs/up-killed-early-and-recover-as-root.md): A killed `up` left processes behind, and root's `recover` made a file that the servers could not open
- [view-of-dead-voters.md](bugs/view-of-dead-voters.md): Changes wait for a dead meta server, though most nodes live
- [views-block-puts.md](bugs/views-block-puts.md): Views of tiny objects emptied a node and kept all puts out
- [views-in-lent-slabs.md](bugs/views-in-lent-slabs.md): Views in lent slabs keep a second namespace's puts out
- [views-kept-puts-out.md](bugs/views-kept-puts-out.md): Two small views kept every put out of a full node
- [views-outgrew-the-label.md](bugs/views-outgrew-the-label.md): A rolling restart lost objects when its views outgrew a small drive's label
- [views-passed-their-limit.md](bugs/views-passed-their-limit.md): Views that opened together passed the limit of 1,024
- [vllm-in-process-could-not-sleep.md](bugs/vllm-in-process-could-not-sleep.md): vLLM in the caller's process could not sleep, and never saved its last requests
- [waiting-behind-a-paused-node.md](bugs/waiting-behind-a-paused-node.md): Reads and views waited out their timeouts behind a paused node
- [waiting-for-sqlite.md](bugs/waiting-for-sqlite.md): Waiting for SQLite's lock starved its holder
- [waiting-reads-make-others-busy.md](bugs/waiting-reads-make-others-busy.md): Reads that wait for a dead owner make others busy
- [waiting-uploads-halved-chat.md](bugs/waiting-uploads-halved-chat.md): Our fix for queued puts halved the hits in `chat`
- [walled-node-noticed-late.md](bugs/walled-node-noticed-late.md): A node whose port drops packets is given up after 16 s, not 5 to 10
- [weights-changed-unseen.md](bugs/weights-changed-unseen.md): Weights can change where a connector cannot see it
- [weights-named-in-part.md](bugs/weights-named-in-part.md): Two sets of weights could get one name
- [weights-outside-the-folder.md](bugs/weights-outside-the-folder.md): Weights outside a model's folder were no part of its name
- [whole-read-frees-its-ranges-late.md](bugs/whole-read-frees-its-ranges-late.md): A whole read into millions of pieces returned late
- [whole-read-refused-for-an-old-size.md](bugs/whole-read-refused-for-an-old-size.md): A read of a whole object was refused for a removed version's size
- [whole-read-spends-its-destination.md](bugs/whole-read-spends-its-destination.md): A whole read used its destination's iterator twice
- [whole-read-truncated.md](bugs/whole-read-truncated.md): A read of a whole object returned only its first bytes
- [wipe-after-a-replacement.md](bugs/wipe-after-a-replacement.md): After a member had been replaced, a wiped etcd never started
- [wire-bytes-counted-late.md](bugs/wire-bytes-counted-late.md): `test_a_capped_link_is_no_faster_than_its_cap` failed by chance
- [witness-that-never-served.md](bugs/witness-that-never-served.md): `recover --yes` proved nodes although a meta server knew better
- [wrong-date-undoes-changes.md](bugs/wrong-date-undoes-changes.md): A wrong date at one start, and a restore, undo later changes
- [wrong-ledger.md](bugs/wrong-ledger.md): One meta server with the wrong `--ledger` emptied the pool, and left it stuck
- [wrong-tokens-beside-nixl.md](bugs/wrong-tokens-beside-nixl.md): Beside NIXL a recurrent model gave wrong tokens, and on vLLM 0.32 the two did not start
- [zone-shed-last-copies.md](bugs/zone-shed-last-copies.md): When a zone died, healthy nodes shed last copies
