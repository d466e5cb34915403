# A meta server with a wrong secret or address took a share of the shards, for good

**How it showed.** A review of `d553a18` started a third server with the wrong secret, or the wrong `--advertise`. A third of all calls failed from then on.

**The cause.** Reaching the ledger was all that a server needed to be given shards. The old owner waited 2 s for it to have nodes, and then handed over anyway.

**The fix.** Each beat says how many nodes reach the server. One that has under half as many as another member marks itself `cut_off` in the map: at once when
it joins, and after 3 s otherwise. Such a member neither owns shards nor stands by, so no client asks it. It says why in its log and at `/readyz`.
It compares itself only with members that are not cut off, in the same compare-and-swap, so the pool never ends with none.

**The tests.** `AServerThatNoNodeReachesGetsNoShard` and `AnOwnerThatMostNodesCannotReachGivesItsShardsUpUntilTheyCan` failed on all eight seeds before.
The review's script now has 90 of 90 reads and puts succeed, with either mistake.

**The cost.** A server that joins makes one more change to the map before it gets shards. Not measured. The map and the beats have new fields.

**A server that nodes reach and clients do not** is [another bug](meta-server-that-clients-cannot-reach.md).
