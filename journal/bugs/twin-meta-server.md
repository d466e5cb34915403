# A twin of a meta server took its place at its next restart

**How it showed.** A tester started a second process with a server's `--advertise`. It waited in silence, and joined when the real one restarted, which then never could. When the other server failed, so did every read.

**The cause.** Any member with a server's address was taken for its earlier run, which would soon be expelled. But a twin goes on beating.

**The fix.** A member that still beats a second after a server first saw it is a twin, and the nodes decide between them. The one that they reach joins beside it. The other is then
[cut off](unreachable-meta-server.md), gives up its shards, leaves the map and logs what to mend.

**The test.** `AMetaServerThatRestartsGetsItsAddressBackFromATwin` failed on all eight seeds before. The tester's script now shows no harm.

**The cost.** The map may list one address twice for a few seconds. Where the twin was the only member, calls to its shards fail until it is cut off. Not measured.
