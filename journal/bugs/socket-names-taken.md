# Another user took a socket's name, and a node lost its memory or its clients

**Who found it.** A model that compared `SECURITY.md` with the known issues. Only that page admitted it.

**How it showed.** With the name of its deposit or its custodian taken, a node restarted empty. With its own taken, it refused to start in a pool without a secret, and in one with a secret its host's reads timed out.

**The cause.** Any user can bind any free name in Linux's abstract namespace, and these are known in advance.

**The fix.** A custodian or a deposit whose name is taken binds a random one with a known prefix. The other side tries the usual name, and then those in `/proc/net/unix`, and deals only with its own user. So earlier releases' deposits and custodians are still found.
It connects without blocking, or each socket with a full queue would cost it 5 s. Sockets in a private folder were ruled out, since containers would need a shared volume.

A client that finds another user at a node's Unix socket asks the kernel who listens on the node's port, and uses that port if the two differ. So the node may start without its socket.
Falling back after any failed handshake was ruled out: a node that was merely paused would have cost its clients their views.

**The tests.** All six cases of `tests/cluster/access/test_taken_names.py` failed before. They replace a test that required the node to refuse to start.

**Still open.** Such a node shares no memory until it restarts. Where the kernel names no listener, its host's clients still fail. The chart's hook [was mended later](small-gaps-in-fixes.md).
