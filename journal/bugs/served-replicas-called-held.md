# `status` called served replicas held

**Who found it.** A tester, a model, on the real programs.

**How it showed.** After a wipe, a node started with its drive and an empty one. It served all 90 replicas, yet `status` said that they were held, and advised stopping every node.

**The cause.** Drives ceased to count as held only all together, and an empty one was never judged.

**The fix.** Each ceases by itself.

**The test.** `OneThatIsServedAfterAWipeIsNotCalledHeldBesideAnEmptyOne`.
