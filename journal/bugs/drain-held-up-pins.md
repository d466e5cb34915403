# A drain held up pins, prefetches and explains

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** During a drain of 40,000 small replicas, calls about the node's objects timed out for 40% to 65% of the time.

**The cause.** An owner sends no order that it can do without to a node that has 128 unanswered. A drain's orders to vacate wait in the node's queue of repairs, by the thousand, and counted.

**The fix.** Orders to repair or vacate no longer count. They have been read from the stream already, and hold nothing up. Limiting a drain to fewer than 128 would have slowed it, since a replica that must wait is looked at again only after half a second.

**The test.** `PinsAreAnsweredWhileHundredsOfReplicasWaitToBeVacated`.
