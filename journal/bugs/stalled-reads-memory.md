# Stalled reads made a node hold gigabytes

**How it showed.** A review of `d553a18` stalled 1,000 reads under TLS. Each kept up to 256 KiB in the node and 4 MiB in its socket.

**The cause.** Nobody was charged for either, and the kernel took all that the socket could hold.

**The fix.** A tenant's socket takes 64 KiB beyond what it can send, and TLS encrypts 64 KiB ahead. Each answer of over 64 KiB is charged 128 KiB
against the token's budget for large answers.

**The test.** `test_stalled_answers_are_charged_to_their_token`, which failed before.

**The cost.** One token may have 256 large answers under way at a small node, and about 6,000 at one of 200 GB. Further reads are busy.

**Idle connections** were charged to nobody, and kept the buffers of their last request: 3,000 of one token took 195 MiB in a node of 32. A tenant's connection now keeps 2 KiB
each way, and counts as 24 KiB against an allowance of 128 MiB or a 64th of the node. A thousand views took 6 KiB each, and 21 with TLS. The test is
`test_idle_connections_are_small_and_their_number_goes_by_the_nodes_memory`. It failed when we took the fix out later: the node grew by 194 MiB.
The cost is that one token gets 2,730 connections at a node of up to 8 GiB, and about 64,000 at one of 200 GB, and that
each larger request gets a new buffer, which was not measured.

**What is left.** A connection that stalls in a request or answer of under 64 KiB keeps more than it is counted as. Only that limit on connections bounds it, as SECURITY.md says.
