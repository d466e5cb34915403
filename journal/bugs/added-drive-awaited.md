# A drive that is added at an upgrade makes the pool await another (open)

**Who found it.** A tester of the fixes, a model, on `19ff3e2d`.

**How it showed.** A node with kept memory was upgraded from `217af9ec`, and given a second drive at that restart. `status` said that no node had one of the pool's drives, and the node's drain exited with 3. Nothing was lost.

**The cause.** That release named no drives, so a blank one [may stand where an unmounted one should be](drive-left-out-at-the-upgrade.md). That rule now holds with kept memory too.

**The fix.** None was built. Comparing the counts of replicas on disk before and after the restart might tell the two apart.

**The test.** The story `ButOneThatIsAddedAtAnUpgradeStillMakesThePoolAwaitAnother` shows it for a node that restarts from its disks. Its later seeds add no drive, and the drain succeeds.
