# One node of another pool could end a healthy pool

**How it showed.** A tester ran pools X and Y with SQLite ledgers at the same path on two hosts. A node of Y also listed X's meta server, and had not yet heard it. That server came back after 12 s, while Y's was paused for 7 s. All 50 of X's objects became misses, in two runs of two. `8127484` loses none.

**The cause.** Since `f2a87bc`, a pool is ended if a node has lately served another pool at the same ledger address, since this ledger is then taken for an old backup. An undecided node counts, and one outweighs all of the pool's own. `kRefutedAfter` assumes that the node hears its own server meanwhile, and so refuses in time.

**The fix.** `7027e6d6`, which made the nodes' inventories the truth, removed `kRefutedAfter`.

**The retest.** A developer, which was a model, ran the tester's script on real processes four times: with Y's server paused, killed and left alone, and without the wrong entry in the list. X kept all 50 objects each time.
The script needs root for its mount namespaces, and is not among the tests.
