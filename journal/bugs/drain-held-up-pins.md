# A drain held up pins, prefetches and explains

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** During a drain of 40,000 small replicas, calls about the node's objects timed out for 40% to 65% of the time.

**The cause.** An owner sends no order that it can do without to a node that has 128 unanswered. A drain's orders to vacate wait in the node's queue of repairs, by the thousand, and counted.

**The fix.** Orders to repair or vacate no longer count. They have been read from the stream already, and hold nothing up. Limiting a drain to fewer than 128 would have slowed it, since a replica that must wait is looked at again only after half a second.

That was enough on idle cores, where the longest pin took 0.58 s. Beside six busy processes, 54 of 12,720 calls still timed out. A node refuses orders beyond 4,096, and each was sent again twice a second.
An owner now has at most 1,024 waiting at a node. The longest pin then took 0.08 s, and the drain 20 s where it had taken 23. These are single runs on a busy machine.

**The test.** `PinsAreAnsweredWhileHundredsOfReplicasWaitToBeVacated`.
