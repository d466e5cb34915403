# A new node that one meta server could not hear made its evicted keys *unavailable*

**Found by** a tester at `7113815`. After an earlier restart of that server, about half of 40 evicted keys were *unavailable* and could not be put, for as long as the one link was down.

**Cause.** An owner takes no inherited object for lost while another server hears a node that has shown it no inventory, since that node may hold it. That counted nodes that could not.

**Fix.** A node says which revision the ledger had when it joined. One that joined after the takeover was given nothing by an earlier owner, and is not waited for.
The story then showed a second cause: another server's news of a node's earlier run could arrive after its restart, and that run passed for a stranger for 10 s. Such news is now ignored.

**Test.** `ANodeThatJoinedAfterATakeoverHidesNoMiss` failed on all 8 seeds before, and on 4 with only the first part. In the tester's script all 40 are now misses, and can be put.

**Cost.** A field in `NodePulse`, and a few bytes for each node that a server says it hears. A node that joined before the takeover is still waited for, since nothing shows what it holds.
