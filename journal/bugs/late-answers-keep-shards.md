# A meta server that heard the ledger late kept its shards, and served none

**How it showed.** A review of `d553a18` held back etcd's answers to one of two meta servers by 1.5 s. That server's keys could be
neither read nor put for as long as that lasted, though the other server was healthy.

**The cause.** A beat does two things: its answer confirms the server, and its landing keeps the others from taking over. With late answers it did only the second.

**The fix.** A server that has heard nothing in time for 1.75 s stops beating, and is expelled like a dead one. It sends a read in place of each beat,
so that it beats again as soon as the ledger is back. Waiting for its next poll could take a second, in which a luckier server might expel it.
If its reads are answered and its beats are not, it reports that it can serve no node. It is then [cut off](unreachable-meta-server.md), and stops beating until its shards are gone.

**The tests.** `AnOwnerThatHearsTheLedgerLateIsReplaced` and `AnOwnerWhoseReadsOfTheLedgerAloneAreAnsweredIsReplaced` failed on all eight seeds before.
The review's script now has 0 of 40 reads and puts fail.

**The cost.** After an outage of the ledger, a server is confirmed one round trip later. Not measured.
