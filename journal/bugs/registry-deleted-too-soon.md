# A server that no node had found deleted the registry, and healthy replicas were then repaired

**Found by** the simulator's seed 125666, as a repair that shed a spare with no loss to make good.

**The cause.** The only meta server left, and one that no node knew of took its place. A lease later that one deleted the first one's registry, though its own was empty.
When the first came back, every node in the registries had "reported" as soon as one had. A holder that came 100 ms later was taken for long dead, and got no grace.

**The fix.** A server deletes another's registry only once it has itself been hearing nodes for long enough that every live one has come (6 s).

**The test.** `AnOwnerThatNoNodeHadFoundDoesNotRepairWhatTheLastOneToComeHolds` failed on all eight seeds before. The seed passes too, but the dice have moved.

**The cost.** An old registry can stay up to 6 s longer after the nodes are back. If it names a dead node, a remove after a takeover in that time waits 11 s. Not measured.
