# Lent pages wait for the reader's deadline when its connection breaks

**This has been [undone](bugs/loans-outlasted-their-connections.md),** since it kept puts out. Sockets get copies, and a reader of shared memory checks its connection after each copy.

**The problem.** A node let go of the pages that it had lent as soon as their connection ended, on the theory that a reader which has
closed takes nothing more. But the reader may not be the one who ended it. A review reset a connection under a lagging reader on the node's
host. Its socket still held references to the node's pages, another object was put there, and only the checksum was left to notice.

**The choice.** Only three things free lent pages: the reader's receipt, the request's deadline, and the kernel's word that the reader has closed
its end of a Unix socket. After any other end, `node/lent_pages` keeps the object pinned until the deadline, which is 10 s away at most.

**The figure.** At `1739568`, bytes that waited in a pipe turned into another object's after each of four endings: a reset during the answer, a
reset after it, a half close, and a malformed message. In the simulator, a read of shared memory succeeded with a forged object's bytes. Now none does.

## Other ways, weighed on paper

- **The reader checks its connection after each copy.** That is a system call on the read path, and it cannot see a reset that reached only the node.
- **Only for readers on the node's host.** A node cannot tell which those are. A container's packets arrive from another address, and still refer to the same pages.
- **Keep the whole session until the deadline.** Readers cancel a chunk by closing, so those sessions would use up their token's connections.
  One entry for each object is bounded by the arena, however many connections a peer drops.
- **Give the pages back to the kernel.** A sealed slab cannot have holes punched in it ([shared-memory.md](shared-memory.md)).

## What it costs

A reader that cancels a chunk over TCP looks just like a reset, so its object cannot be evicted or freed until that request's deadline. A read that
ends normally pays for one more assignment. In four turns each of `kestrel --hosts 32 --rate 2700 --seconds 12`, the p99 was 18.6-19.1 ms before
and 18.3-19.0 ms after, with no failed read. Most of those answers are too small to be lent, and the cost on a small node with large objects was not measured.
