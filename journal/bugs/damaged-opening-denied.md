# One flipped bit in a client's opening was reported as *denied*

**How it showed.** A tester flipped bits in the first bytes that a client sends. Our fixes for [damaged requests](damaged-requests.md) had tried only
the server's.

**The cause.** A server answers a greeting that it can't read just as one with no secret does. And a TLS alert repeats the damaged version, so it
looked like a peer without TLS.

**The fix.** A client believes that a server has no secret only when a second connection says so too, and knows an alert by its first byte.

**The test.** `test_damage_to_a_clients_opening_is_not_a_denial`.

**The cost.** One more connection before that error.
