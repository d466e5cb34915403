# Readers kept every put out

**How it showed.** A review of `d553a18` had honest readers overlap on every object of a full node. Every put was refused for as long as they went on.

**The cause.** A pinned replica was never evicted, nor closed to further readers.

**The fix.** When nothing else can go, the least read replicas are evicted although they are pinned, and their readers are cut off, as are those of
relays that have been given up. The writer's next attempt gets the memory.

**The test.** `test_readers_who_pin_every_object_cannot_keep_their_own_namespaces_puts_out`, which failed before.

**The cost.** Those readers get a miss.

**What failed.** Evicting any pinned replica also took those of puts that were just being acknowledged, on 10 of 1,000 seeds.

**Readers who hang up.** Pages that were lent to a socket which then closed are kept until that read's deadline, so the review's readers still had puts refused for about
3 s, in 6 of 8 runs. Two things were wrong. A pool without a secret could lend all of a node, and a put waited for a lent object that it had evicted, though others could have gone at once.
Now the objects and relays that are lent to sockets come to half of the node at most, and a put counts on them last. The tests are `test_readers_that_hang_up_leave_half_of_the_node_to_puts`
and `Slabs.WhatIsLentIsCountedOnLast`. The review's script then showed no harm in 7 runs. Past that half, answers are copied, and a lent read takes one more lock. Neither was measured. When everything is
being read, the least read object that is not lent goes first.

**Stalled readers of relays** had no test, and the one that we wrote found a gap: only relays that were already given up lost their readers. Now a put that needs their
memory gives up every relay, before any replica that is being read (`test_a_reader_that_stalls_at_a_relay`). When we took that out later, the case of a relay that is still listed failed.
That of a removed one passed, as the older code covers it.

**Paused readers on the node's own host.** A tester of `a5e3f87` paused three ordinary clients in mid-read, and a put of 12 MiB on a node of 64 was refused for 9.8 s. The limit of half a node
had left out what a pool without a secret lends to a mapping. Now it covers that too (`test_stalled_readers_on_the_nodes_host_leave_half_of_it_to_puts`). So each such read takes a lock twice more, and an
object of over half a node is copied through the socket. Neither cost was measured.

**What was left.** A put that needed over half of a node could still wait out those 10 s. [That is now fixed](loans-outlasted-their-connections.md), and the limit of half a node has gone, with its tests.
