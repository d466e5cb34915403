# One meta server with the wrong `--ledger` emptied the pool, and left it stuck

**How it showed.** A review of `d553a18` restarted one of two meta servers with another ledger. It founded a pool there, and the nodes dropped everything to join it.
Their own owner never attached them again, and told puts "exists".

**The cause.** A node followed any pool that sent it a fresh `Attach`.

**The fix.** A node decides for itself (`node/allegiance`). It follows another pool only if that pool's ledger has an address in common with its own pool's, and
if its own pool has had no confirmed server for 10 s. A pool that it has seen alive beside its own stays a stranger for good. Nodes say so in their pulses. A server
that they disown hangs up on clients, since it would call every object a miss, and a new pool does not begin to serve until nodes would join it.
A client changes pools only if no server of its own pool is confirmed. A server attaches no node that has heard of a later revision than its ledger's, which covers an old copy of the right ledger.

We weighed having each pool name its predecessors. But after a wipe with every server restarted nobody knows them, and such a pool must still begin by itself.

**The tests.** Four stories in `tests/sim/stories/wrong_ledgers.cc` failed on all eight seeds before. A fifth has a node and a client sleep through two wipes. The review's script now shows no harm.

**The cost.** If a pool begins again in a ledger at wholly new addresses, its nodes must be restarted, and their logs say so. A new pool with no node says *unavailable* and not *miss*. Pulses have new fields.

**Not covered.** If the only meta servers start while their SQLite file is missing from a folder that exists, that is a wipe, for all that anyone can tell. [The nodes now wait for an operator](stranger-ends-a-pool.md) in both cases.
A client that is given servers of two live pools has [a file of its own](two-pools-in-one-list.md).
