# A cut between two racks made misses of objects that a meta server still heard of

**Found by** a tester at `7113815`. Each rack had a meta server and two nodes, and the ledger and the client reached both. From 13 s after the link between them failed, 20 of 120 objects
were misses, and second puts then replaced them.

**Cause.** Only a standby's calls told an owner which nodes it heard, and the cut that hid the nodes stopped those too.

**Fix.** It also travels in the beats (`meta/hearsay.h`). Each has a digest of the nodes that its server hears, and lists them while another member's digest differs. An owner
that has been unable to read the beats takes no node for silent until it has read them again for 3 s.

**Tests.** `AHolderIsNotLostWhenTheServerThatHearsItIsCutOffFromItsOwnerToo` and `AHolderIsNotLostBeforeTheOtherServersCanSayThatTheyHearIt` each failed on all 8 seeds before. The tester's script now reads all 120.

**Cost.** A beat has 9 bytes more, and while the servers disagree, 8 more for each node. After an outage of the ledger, an object whose holders are away is *unavailable* for 3 s more. Not measured.
