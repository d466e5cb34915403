# Any user of the host could read and replace a local pool's objects

**How it showed.** After a plain `rangewell up`, uid 65534 read an object, removed it, and put other bytes under its key.

**The cause.** Without a secret, loopback was the only fence.

**The fix.** A server without a secret asks the kernel who has connected, once for each connection, and admits only its own user. That holds for servers started by hand too.
`--insecure`, which already meant "whoever can connect", turns it off. The HTTP port is as before, and shows no keys. A Unix socket has `SO_PEERCRED`. For TCP it is `sock_diag`, with two traps:
a socket that has been closed is listed as root's, and for lack of a connection the kernel describes a listener. `/proc/net/tcp` stands in for kernels without `sock_diag`; none such was at hand to try.
Such a node also refuses to start if its Unix socket's name is taken, where it used to log an error and leave its clients to whoever had it.

**The option not taken.** `up` could always make a secret, and clients look for its token in a folder of the user's. That also proves the server to the client. But the client must then find the token from an address,
which fails through a tunnel, under another spelling of the host, or with another `TMPDIR`. And a node added by hand would need a new flag.

**The tests.** `tests/cluster/test_own_user.py`, and `SocketOwner` for the two traps. The cost of a connection was not measured.

**Still open,** with tests in `tests/known/test_other_users.py`. A dialer does not ask whose server it reached, since it cannot know whether the pool is shared on purpose. So another user can pose as a server whose port is free;
`--secure` stops that. And the etcd of `up --ledger etcd` is open to the host without `--tls`.
