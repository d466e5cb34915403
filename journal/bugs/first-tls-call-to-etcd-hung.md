# With TLS, a new connection to etcd could hang until its timeout

**How it showed.** A tester delayed etcd's bytes by 20 ms, and restarted meta servers never reached the ledger. On a busy machine [the guard](old-disk-votes.md) did not hear healthy members, for up to a minute or more.

**The cause.** [The rewrite of TLS](hand-written-tls.md) turned `SSL_MODE_AUTO_RETRY` off for every session, and Asio's streams need it. If etcd's session ticket and its answer came in one read, Asio took the ticket and then waited on the socket.

**The fix.** Only `TlsStream` turns it off.

**The test.** `test_etcds_first_answer_may_come_together_with_its_session_ticket` failed before.

**The cost.** None is known.
