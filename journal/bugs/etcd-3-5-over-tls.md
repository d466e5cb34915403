# etcd 3.5.0 to 3.5.7 could not be reached over TLS

**Found by.** A tester of the clients, a model.

**How it showed.** After a rolling upgrade of etcd to 3.5.1, every put failed as if etcd had lost its quorum.

**Cause.** Those releases speak no later TLS than 1.2, and the pool's context allows only 1.3.

**Fix.** Connections to etcd, the guards' too, allow 1.2 with ECDHE and an AEAD cipher. The pool's own connections do not.

**Test.** `test_an_etcd_that_speaks_only_tls_1_2_is_read`.

**Cost.** None with other releases, which still agree on 1.3.
