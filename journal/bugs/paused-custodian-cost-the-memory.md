# A custodian that was paused for 5 s cost its node all its objects

**Found by.** A tester of the operator's tools, a model.

**How it showed.** The custodian was stopped for 6 s around its node's restart. The node started empty, and 99 of 300 objects with one replica were lost.

**Cause.** The node waited 5 s for the answer, although its connection showed that the deposit was there.

**Fix.** It waits for as long as that connection is open, and says so in its log. A signal that stops the node ends the wait. At first that freed the deposit, as a second tester showed with two restarts, so the node now tells the custodian that it will not start.
It says so only then: a custodian of an earlier release would close the connection on unread bytes, and so reset it.

**Test.** `test_a_node_serves_nothing_until_its_paused_custodian_gives_the_memory_back`. It replaces the case of `test_no_deposit_outlives_another_run` that expected the empty start.

**Cost.** A node whose custodian hangs stays away until that is resumed or killed.
