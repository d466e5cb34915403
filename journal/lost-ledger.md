# A lost ledger halts the pool

Until `af5ea743` the meta servers mended a lost ledger by themselves. They founded pools, adopted those of nodes, repaired logs from marks, recalled tombstones from
witnesses, logged gaps, and had nodes hold their objects. Each of those rules was added for a bug in another, and one in 400 simulated runs with lost ledgers still broke a promise.
About twenty known issues were theirs.

They are replaced by one rule: **a server that cannot trust its ledger halts, and only an operator's `rangewell recover` begins a new log.**
[metadata.md](../docs/metadata.md#a-wrong-ledger) says how that works. [recovery-model.md](recovery-model.md) has the model, which came first, and [new-runs.md](new-runs.md) the rule for restarted nodes that came with it.

## The choices

| Choice | Instead of | Why |
| --- | --- | --- |
| Servers and nodes are told the pool's id | Learning it from the first peer, or from the majority | Every contest between two pools goes. `init --replace` and `recover` keep the id, so no setting changes |
| `recover` writes one map, and owners begin the logs | Writing 256 logs from the tool | It is one guarded transaction, so a `recover` that dies leaves nothing half done |
| Epochs of generation n begin at n << 32 | Epochs from the date | A wrong date had undone removes |
| The map lists the stocks that it admits | Orders sent to each node | An order cannot be lost, or be obeyed without the map. A node that was cut off in between still finds it |
| A stock is named by its run or process, its drive and its stamps | By its address or drive | An order to keep a disk must not cover an older copy of it |
| The fence comes after the operator agrees | Fencing first | The fence ends the leases, which are the proof, and so stops reads |
| Any stock of an earlier generation stays out, and halts nothing | Generations that name their parents | The model showed no use for parents |
| The new log has one nameless view | A log that names the proved runs | It was there already, and makes changes wait out the old leases. Its price is a tombstone for every change until `forget absent` |
| The history of epochs stays in heads and marks | A table of runs in the ledger | It is what shows a ledger that went back in place, and it needed no migration |
| A drive that is no part of a proved memory is never proved | Judging it by the checkpoint | A checkpoint in a mark may be older than the lost one, and the drive may be any copy |

A stored map of `af5ea743` is generation 0, with the id 0. The first plan took the map's `founding` for its id. But nodes of that release never updated theirs after a wipe, so a sound pool would have halted at its upgrade.

## What the model found in the first design

Each has its seed in [recovery-model.md](recovery-model.md), and its mend in the product.

1. A `recover` that stalled could fence a pool that another had recovered. The survey with the fence now reads the ledger first, and a fence names a number.
2. A restarted node answered the roll call for a run that had witnessed a remove. A node without marks now voids the operator's word.
3. So does a node of another generation.
4. The test for two histories forgave epochs that the history had forgotten.
5. `--keep-unproved` could destroy what it kept, once the base had moved. Such a stock is now exempt from the base, the checkpoint and the roster until its first lease.

## What the simulator found afterwards

The simulator has an operator (`tests/sim/operator.h`), who knows the truth and so never keeps a removed version. No wrong answer is excused by an order.

- Replicas that were dropped by order were not repaired, since the loss passed for an eviction. A test on real processes found it too.
- `recover` refused a pool that had halted a moment before, because its servers were still confirmed. It now waits and looks once more.
- With nobody left who remembered the pool, `recover` refused. It then began at generation 0, but a node that came later halted the pool, and keeping that node undid the removes made meanwhile.
  It now takes the minutes since 1970 as the number. A wrong date costs only that halt. This is the one use of a date.
- A stock with another number of shards was promised to be kept, and stayed out. The order is now refused, and `recover` takes `--shards`.
- A node from a forked history entered by the floors, after a rollback that nobody saw and then a wipe (`AForkIsNoticedAfterManyTakeovers`). A latecomer is now proved only if it was synced in the last epoch.
  The model had no counterexample for that rule, so it had been left out.

## What a tester found on real processes

The tester was a model that wrote none of this.

- **`recover` with a mistyped `--ledger` stopped all reads.** It made that file, fenced the servers, and waited for them in vain, while the leases that were its proof ran out. It now first writes a *knock*, and fences only once a server has read it.
- **Leases that ran out while the operator read the plan cost every node its proof.** `recover` wrote the map all the same, and so threw away the roll call that would have proved them. It now writes nothing, and asks to be run again. The audit found this too.
- **An order to drop one node's disk destroyed its copy on another node too,** since both had one name. The name now depends on the process that answers.
- A client kept the map of a stray server on the old ledger, whose version was higher. It now compares generations first.
- After a crash of everything, `status` said *serving* for the 11 s in which the old runs' leases held up every miss. A shard now counts as served only once it can say *miss*.
- A drive that stayed out counted as failing, and the alert's advice was to replace it.
- A pool that had served from a rollback which nobody saw, and then halted, went on serving reads from it. A log that is only behind a node's mark still keeps its polls. One that also has entries which that node's history lacks is a fork, and no server polls.
  The halt's reason says which, so the map needed no field. The price is that one node from a discarded history stops all reads until `recover`, where it stopped only changes.
- `recover` on a sound ledger said that all was well, while the servers were halted on another.

It found no loss and no revival in 92 rounds of random faults with a sound ledger, 86 of wipes, copies, damage and rollbacks, and 10 recoveries under 53,000 changes. It did not try Helm, TLS or partitions.

A second tester ran the reproductions of the known losses on the merged build, and tried the seams between their fixes.

- After a recovery, a drain succeeded beside a bare mount point, and left 193 of 389 objects behind. A blank drive now counts as a skipped one does.
- A SIGTERM during a restart with less memory lost all that had just gone to the disk, in one lap of 20, since the stop came before the timer that ends the disks' recovery. Its first tick now comes at once. An earlier mend did that only if every scan had ended, and so left the window open beside a stalled drive.

## What a review found

Another model read the changed tests and checkers.

- An order to drop excused that node's drops in every later generation. It now ends with its own.
- In a pool with drives, one fault of the ledger excused every later halt. Now only those for which a node brings the evidence are excused for that long.
- The stories of moved ledgers let the operator recover any halt. They now count the recoveries.
- **Two new faults were stated as limits, and are known issues.** A node drops its memory when another has had its address for ten minutes. And a successor still helps to close a view, which the model does not allow.
- `ANodeIsStillBehindAfterAnInventoryThatBrokeOff` was retimed without a cause. One of its two seeds still fails when a node does not stay behind.

## Seeds

These ran on successive builds of the work, and the later runs repeat some seeds of the earlier.

| Kind | Seeds | Failed |
| --- | --- | --- |
| Ordinary, hard, with disks and managed, before the last fixes of eviction and repair | 6,700 | A needless repair (1730), and a read of 1 s that timed out just after a node was cut off (10000575, not traced) |
| The same, after them | 8,000 | None |
| With lost ledgers, before them | 1,000 | A needless repair (50000751) |
| With lost ledgers, after them | 9,000 | Five needless repairs (50100542, 50101926, 50103021, 50105412, 50105606), not traced. In 50105899 the simulated operator gave no order for 57 s |

None gave a wrong answer or lost an object.

## What cannot be won

- **A ledger that goes back in place while nobody is left to tell.** A copy or a restore by etcd's tool has another identity, and halts the pool. A snapshot of the whole machine does not.
  If no server saw it, and every witness of the lost entries is silent or restarted, the pool serves until one returns.
- **The old ledger, after a recovery into another.** It is as it was, so a server on it halts only when it meets a node that entered the new generation.
- **What an operator confirms.** Once the leases have run out, only the operator knows that no other nodes have served.

## The price

- A lost ledger needs an operator, where it often healed in 15 s.
- A node that returns after a recovery mostly needs an order, where it often lost only what had been removed. The witnesses' tombstones are gone.
- Until `forget absent`, a meta server that has been paused for 3 s waits a lease before it changes anything, since it may have missed the nameless nodes.
- `src/` lost about 900 lines, where 2,000 were hoped for. The recovery, its command, the identity of ledgers and the reading of earlier formats are new.

## Tests that changed

The stories in `tests/sim/stories/ledger` asserted that the pool heals by itself. Most now call the operator at that point, and assert the same of the objects.

| Was | Is |
| --- | --- |
| `held_replicas.cc`: a node holds, and `forget witnesses` releases it | `unproved.cc`: it stays out whole, and an order keeps or drops it |
| `repaired_logs.cc` | `latecomers.cc` |
| `witnesses.cc`: an absent node loses only the keys of recalled tombstones | It stays out whole, serves nothing that was removed, and is dropped by order |
| `empty_ledgers.cc`: which pool a server founds or adopts | Rewritten: it founds none |
| `ANodeThatSleepsThroughTwoWipesAndNoChangeKeepsItsObjects` | It keeps them, and needs an order. So does one that sleeps through a takeover and then a wipe |
| `stand_ins.cc`, `recall_test.cc`, and the unit tests of holds in labels | Deleted with their code |
| Stories of servers and nodes of older releases beside new ones | Deleted. Nodes and servers now refuse another `kControlVersion` |
| Stories with *Still* in their names that recorded faults of holds, gaps and rival pools | Deleted with their known issues, or turned round |
