# After one refused mapping, a busy client never shared memory again

**Found by** a tester of the core, a model. 45 s after a moment of `ulimit -v`, views were still *unavailable*.

**Cause.** The choice is made when a connection is dialed, and a busy client's TCP connection was never idle for long enough to be closed.

**Fix.** Once the 30 s are over, a TCP connection from before then is not used again.

**Test.** `test_a_busy_client_shares_memory_again_after_a_refused_mapping`.

**Cost.** Connections to other hosts are dialed again too, once.
