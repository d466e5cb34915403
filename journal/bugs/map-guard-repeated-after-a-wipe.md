# A change to the map landed on a map that its server had never seen

**Who found it.** The simulator, run by the lead developer, a model: seed 40000141, once [another fix](clone-before-the-logs.md) had given it a new run. Seed 45017191 of `217af9ec` has the same cause, by its replay on that commit: wipes at 0.8 and 5.1 s each led to a second map with one member, and at 5.4 s the other server's join landed just as that server noticed the wipe.

**How it showed.** The ledger was wiped twice in 60 ms. A shard then got a new owner without a higher assignment.

**The cause.** A change to the map is guarded by a stamp, which was the pool's id and the map's version. Versions begin again after a wipe. So a change that was meant for version 2 after the first wipe passed its guard against another version 2 after the second.

**The fix.** The stamp also has the map's random salt. With that, the seed's run is the same up to that change, which is refused, and it passes.

**Options that were dropped.** Guarding by the map's own bytes makes an etcd member with a damaged copy disagree with the others. Starting versions at random would hide a wipe from a server that compares them.

**The test.** `NoGuardOfTheMapComesBackAfterAWipe`, which failed before.

**The cost.** A stamp without a salt is still accepted, so stored ledgers open as they are. By reading, while servers of `217af9ec` run beside new ones, they write the map once more after each change.
