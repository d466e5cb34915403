# Idle connections locked new engines out

**Who found it.** A tester, a model.

**How it showed.** Engines with one token and 16 threads each read one batch, and then did nothing. After 234 of them, two nodes of 8 GiB had 2,750 connections each, and a new engine's 10 reads and 10 puts all failed with "the peer closed the connection".

**The cause.** A token's share of a node's connections went to whoever came first, and a client keeps an idle one for 60 s. The refusal came after the handshake's last message, so it had no words.

**The fix.** When a token has its share, the thread that got the new connection closes up to 64 that have been idle for a second, of the token that has the most there. It searches for them, so a request pays nothing for the order. Clients already redial a stale connection.
The server's challenge now says that the token is at its limit, and the client gives that as the reason if it is then hung up on. Nothing is closed before the dialer's proof.

**Options not taken.** A larger limit only moves the wall, at 24 KiB each. A refusal in the `Hello` would be *denied* to older clients. Without the second of grace, a write that awaits its commit could be closed, and withdrawn.

**Afterwards.** 400 such engines all read, and all read again, with the nodes at 46 MiB of private memory. So did 4,800 clients of one thread each, with one token and TLS, at one node of 16 GiB. It had 5,457 descriptors, and 89 MiB.
The clients took turns, so a burst from all of them is untried. The same run without the fix had not got through its clients after 150 s, against 68 s, and was stopped.

**The tests** are in `tests/cluster/faults/test_connections.py`. `test_idle_connections_are_small_and_their_number_goes_by_the_nodes_memory` counted the connections that were admitted. It now counts those that stay open, between the same bounds.

**What is left.** A token with more connections in use within a second than its share, 5,461 on a node of 16 GiB, is still refused.
