# One server's expired certificate denied a share of all keys

**Found by** a tester of the operator's tools, a model. After one of two meta servers' certificates expired, a new client was denied 11 to 15 of 40 reads and 10 to 27 of 40 puts. A node's did the same to puts for about 10 s.

**Cause.** A failed check of the peer's certificate is a denial, and callers took any denial as the last word on their own token.

**Fix, in part.** When a handshake is denied, a lookup asks the standby, and a put tries other nodes. They end as *denied* only if that does not help.

**Still open.** Changes and misses need the owner, which keeps its shards since its connections to the nodes are old. Forwarding was weighed and left: the other server's new connection fails the same check, so a denial would become a timeout.
The owner must give its shards up, but only if another server's certificate is good. Most pools share one certificate, and would otherwise stop when it expires, though their open connections work.

**Tests.** `test_reads_get_round_a_meta_server_with_a_bad_certificate` and `test_puts_get_round_a_node_with_a_bad_certificate`. `test_puts_get_round_a_meta_server_with_a_bad_certificate` is expected to fail. They use an authority that only the client distrusts, so that they need no clock.
