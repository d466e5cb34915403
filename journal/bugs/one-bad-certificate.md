# One server's expired certificate denied a share of all keys

**Found by** a tester of the operator's tools, a model. After one of two meta servers' certificates expired, a new client was denied 11 to 15 of 40 reads and 10 to 27 of 40 puts. A node's did the same to puts for about 10 s.

**Cause.** A failed check of the peer's certificate is a denial, and callers took any denial as the last word on their own token.

**Fix, in part.** When a handshake is denied, a lookup asks the standby, and a put tries other nodes. They end as *denied* only if that does not help.

**The second fix.** Changes and misses need the owner, which kept its shards since its connections to the nodes were old. Forwarding was weighed and left: the other server's new connection fails the same check.
The owner must give its shards up, but only if another server's certificate is good. Most pools share one certificate, and would otherwise stop when it expires, though their open connections work.
That is already the rule for a server that keeps losing the ledger, so one whose certificate has expired now calls itself unsteady too. No message changed.
`test_a_meta_server_owns_no_shards_while_its_certificate_has_expired` failed before. While all have expired, no server counts as steadier or better informed than another.

With only that, the test passed but took a minute: a client that was denied did not ask for a new map. It now does.

**The third fix.** A server cannot know that only some client distrusts its authority. So a client whose handshake is denied has another server forward its calls, at once. That server checks the token itself, as for any forwarded call.
A tester, a model, found that a third of a batch of 1,000 was still *denied*: the empty answer of a busy forwarder was taken for the owner's denial. Such a call is now tried again.

**Tests.** `test_reads_get_round_a_meta_server_with_a_bad_certificate`, `test_puts_get_round_a_node_with_a_bad_certificate` and `test_changes_and_misses_get_round_a_meta_server_with_a_bad_certificate`. They use an authority that only the client distrusts, so that they need no clock.
