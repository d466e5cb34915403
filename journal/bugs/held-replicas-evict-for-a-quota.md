# Held replicas made a quota evict live objects

**Who found it.** A tester of the fixes, a model.

**How it showed.** A paused node's replicas were rebuilt. It came back after a wipe and held them, and the namespace, which had been within its quota, lost other objects.

**The cause.** The node counted its held replicas, and no owner knew that they were surplus.

**The fix.** A node that holds anything reports no use, like one that has not caught up. The price is that a namespace can exceed its quota by what that node has. To leave out only the held replicas, the store would need a second count and a second order of victims.

**The test.** `ThoseThatHaveBeenRebuiltCostNoObjectItsPlaceInAQuota`.

**Since then** [only the held replicas are left out](quotas-loosened-by-holds-and-disks.md).
