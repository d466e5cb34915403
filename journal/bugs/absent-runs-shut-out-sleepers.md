# Over 1,024 absent runs shut out nodes that were only paused

**Found by** two testers, both models, on real processes. In one run, five of 600 nodes were paused while the others were rebooted twice, and all their objects then missed. In the other, all 1,080 nodes were paused for 25 s, and exactly 56 stayed out.

**Cause.** `Proposal::ForgetCrowded` lapsed the runs that had been absent longest, which are the live sleepers and not the dead runs. Its limit was 1,024 or the number of the latest view's voters, and those are none just when every node is away.

**Fix.** The limit is a fixed 8,192, four times the largest pool. Past it, succeeded runs go first. Succeeded runs still lapse at once from 512 absent runs on, as before.

Reading it showed a second mistake: runs that were forgotten already, and only waited for the floor, still counted. Each entry could so lapse further runs. They no longer count.

**Test.** `OverAThousandAbsentRunsShutNoSleeperOut` failed before with "node 0 stays out, though the ledger is sound". No story reaches 8,192.

**Cost.** A pool that loses thousands of nodes at addresses that are never used again keeps up to 8,192 runs until `rangewell forget absent`, at about 60 KB each in a server with 256 shards.

**On real processes,** by the tester's script, once, on a busy machine: of the five paused nodes' 91 objects none missed. After the outage of 1,080, no node stayed out and none of 10,000 objects missed.
