# Changes wait for a dead meta server, though most nodes live

**Found by** the simulator, in seed 73003781 of `9042ab2a`. **Open.**

**How it shows.** A node and a meta server lose power. Before the pool has noticed, the other nodes restart with their memory. Changes to the dead node's keys are then *unavailable* until `forget`, or for 2.2 hours.
Reads go on. Without the restarts the same remove succeeds.

**Cause.** A node that restarts gives up its stay, and the next view's voters are whoever is left: here only the dead. That view still names the dead server, which might poll it beyond a partition.
It closes only once a quarter of its own voters have moved on, and the nodes that are back are not among them. So the guarantee's "three quarters of the nodes" holds of one view's voters, and not of the pool.
This was read from the seed's narration and `Closings::VotersHaveMovedOn`, and the story below was written from that reading.

**To try.** A view that loses members only by their farewells could keep the voters of the view before it. Put that in the model first: a poll of it would then need the leavers' votes, and the pool's leases would not outlast the ledger during a rolling restart.

**Test.** `ChangesStillWaitForADeadServerIfTheNodesRestartedJustAsItAndOneOfThemDied`, which is expected to fail.
