# A stalled snapshot of one etcd member made puts evict records

**How it showed.** A tester stalled `etcdctl snapshot save` on one member, with a quota of 32 MiB. Puts evicted 79 to 114 of 12,000 objects, while the other two members were 32% full.

**The cause.** etcd reuses no page while a snapshot is open, so that member grew whatever was compacted. A meta server watches one member, and took its size for the records'.

**The fix.** Before it calls any space incompressible, it asks every member, and goes by the size that most of them reach.

**The test.** `EtcdLedger.WhatOnlyOneMemberCannotFreeIsNotIncompressible` failed before. Its members are played by the test. We did not run the tester's script again.

**The cost.** One more call to each member every 20 s, while the ledger is crowded.

**Not covered.** That member still fills. Puts may be told *busy* by a server that watches it, and its alarm stops all writes until the snapshot ends. A cluster of one member still evicts.
