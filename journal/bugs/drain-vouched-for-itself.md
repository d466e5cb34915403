# A draining node vouched for its own earlier run, and dropped the last replica

**Found by** seed 26200205 of `fa680c47`.

**Cause.** A node with disks lost power, so none of its connections was closed, and the owner took it to be up for 3 s more. Within that time it started again, recovered its replicas, and was drained.
The owner saw two holders at one address: one that leaves, and one that stays. The roll call went to that address, so the node asked itself, said yes, and dropped the only copy.

**Fix.** No holder counts as staying if it has the address of one that leaves. Story: `ADrainJustAfterALossOfPowerDoesNotCountOnTheEarlierRun`, which fails on all 4 seeds without the fix.

In that story only the read showed the loss. The check of drops took the same node's earlier replica for another holder's word, and no longer does.
