# A large put evicted objects that were being read, and kept idle ones

**How it showed.** A tester of our fix for [readers who kept puts out](readers-keep-puts-out.md) lost all 8 hot objects of a node to a put's header,
while 22 that nobody had read stayed.

**The cause.** When that fix chose among the objects that were being read, it did not count the room that the idle ones would give.

**The fix.** It counts everything that is not pinned first, and evicts only pinned replicas, for the rest.

**The test.** `Slabs.APutThatWaitsForARemovedObjectsReaderEvictsNothingThatIsRead`.

**The cost.** Not measured.
