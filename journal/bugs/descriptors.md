# A read token used up a node's descriptors

**How it showed.** A review of `d553a18` filled its sockets, and had each keep seven copies of slabs' descriptors. Nobody could connect, and the node
could not read the revocation.

**The cause.** Nobody was charged for a copy that waited for its socket.

**The fix.** Each counts as one of its token's connections until it has left. Past the token's share, the bytes are copied.

**The test.** `test_descriptors_that_wait_for_a_full_socket_are_charged`, which failed before.

**The cost.** None that we know of.
