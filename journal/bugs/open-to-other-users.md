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

## The other direction

Two ways stayed open at first. Another user could listen on a stopped server's port and be taken for it, and the etcd of `up --ledger etcd` answered anybody.

**The dialer now asks too.** A pool that admits only its own user listens only on loopback. So a dialer with neither token nor TLS writes nothing to a loopback address, or to the Unix socket named after one, until the kernel has said that
the other end is its own user's or root's. Root is allowed because Docker's port forwarder is root's; an SSH tunnel is the user's own. A server cannot be believed when it says that it is shared on purpose,
so a user of somebody else's `--insecure` pool on loopback sets `RANGEWELL_INSECURE=1`. The refusal is *unavailable*, not *denied*, so that a squatter on one port keeps nobody from the other servers.

A connection that has not been accepted has no inode, and older kernels list it as root's. Nothing tells a dialer that it has been accepted, so it asks again after 50 µs, doubling up to 10 ms.
Asking about the listener instead needs no wait, but a squatter can accept, close its listener and let the real server restart before the question is asked.
A loopback port that is forwarded by address translation alone has no socket here, so such a dialer waits until its deadline; it too needs the variable.

**etcd gets certificates of its own,** which only the meta servers are given. Unix sockets in the pool's folder would cost less, but the etcd client and `--ledger` would have needed a second kind of address.
Tests that speak plain HTTP to etcd now start their pool with `--insecure`.
