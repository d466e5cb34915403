# One node of another pool can end a healthy pool

**How it showed.** A tester ran pools X and Y with SQLite ledgers at the same path on two hosts. A node of Y also listed X's meta server, and had not yet heard it. That server came back after 12 s, while Y's was paused for 7 s. All 50 of X's objects became misses, in two runs of two. `8127484` loses none.

**The cause.** Since `f2a87bc`, a pool is ended if a node has lately served another pool at the same ledger address, since this ledger is then taken for an old backup. An undecided node counts, and one outweighs all of the pool's own. `kRefutedAfter` assumes that the node hears its own server meanwhile, and so refuses in time.

Two more losses were of the same kind, in which a guess made every node drop everything. [A node of an earlier pool](earlier-pool-restored.md) ended the later one by the same rule. And meta servers that
[started before their volume was mounted](wrong-ledger.md) founded a pool that the nodes then joined. Each lost 24 objects of 24.

**The fix.** Both guesses now only keep a pool closed.

- Times no longer end a pool. That also takes a node that has itself left this pool for a later one.
- A node no longer leaves for a pool that was founded in an empty ledger. It follows only one that *replaces*: founded by `init --replace`, or over a pool that had served and whose ledger had gone back.
  While one node stays for that reason, no number of new nodes opens the empty pool, since its removes would be undone when the real ledger returned.

We weighed two other ways, and built neither. If meta servers never founded a pool, a plain `init` in a start-up script would still empty it. If nodes simply refused, those of a later pool would no longer keep an earlier one's backup closed.

**The tests.** Three in `tests/cluster/test_ledger_mishaps.py` were expected failures, and pass. `AVolumeThatIsMountedLateCostsNoObject` adds the new nodes.
Stories, random faults, cluster tests and audit scenarios that wipe a ledger now run `init --replace` afterwards, as an operator must. With that, all stories, 750 seeds, 270 hard ones and those five scenarios pass.

**The cost.** A pool no longer comes back by itself after a wipe, nor after an undeclared restore of a pool that none of the later one's nodes was in. After a plain `init`, old nodes join only when restarted. Two stories showed these last two, and now take the operator's step. The logs of its nodes and servers name the command. The map, a pulse and the protocol's number change.

## Still open

- A stranger keeps the pool closed for as long as its own meta servers are away. Stopping it mends that, and nothing is lost.
- A ledger that has gone back still begins a new pool by itself, and after a long outage that costs every object. So does an old copy that only stands in for the real ledger at its address.
- A pool that replaces takes any node that lists it, has the same ledger address, and has never heard both pools at once, when that node's own pool has been away for 10 s.
