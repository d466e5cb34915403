# A stranger stopped a TLS pool with 30 packets a second

**How it showed.** A review of `d553a18` sent fixed hellos that asked for ffdhe8192. Each held a server's thread for 140 ms, so nobody could connect.

**The cause.** The servers took whatever groups OpenSSL and `openssl.cnf` allow.

**The fix.** Every context allows X25519 and P-256 alone.

**The test.** `test_a_stranger_cannot_ask_for_a_costly_key_exchange`, which failed before.

**The cost.** A peer that offers neither group cannot connect. RFC 8446 requires every peer to have P-256.
