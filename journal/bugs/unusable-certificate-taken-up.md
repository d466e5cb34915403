# A server takes up a renewed certificate that cannot work

**This bug is open.**

**Who found it.** A model. The known issues had it, and do not say in which role.

**How it showed.** A renewed certificate lacked `clientAuth` or its intermediate, or had a curve that TLS 1.3 does not use. The server took it up, and its new connections, or its calls to etcd, then failed.

**The cause.** The checks of a new certificate do not cover these.

**The fix to try.** Before taking one up, make a handshake with it in memory, in both roles.

**The test.** No test yet.
