# A server took up a renewed certificate that could not work

**Who found it.** A model. The known issues had it, and do not say in which role.

**How it showed.** A renewed certificate lacked `clientAuth` or its intermediate, or had a curve that TLS 1.3 does not use. The server took it up, and its new connections, or its calls to etcd, then failed.

**The cause.** The server only verified the chain against its own authorities, for a server's use.

**The fix.** The new context shakes hands with itself in memory: as a server, and as a client if it is for etcd. The chain that this verifies may have only its root from the server's own authorities.
Each of the three checks counts only if the certificate in use passed it, since peers may trust the intermediate, and etcd may ask for no certificate. Once the old one has expired, only the first counts.

A meta server on SQLite used to watch its files a second time for the ledger. It no longer does, or it would have asked for `clientAuth` without need.

**The tests.** `test_one_that_cannot_work_is_not_taken_up` and `test_nor_is_one_that_etcd_would_refuse` failed before.
