# A restart evicted from a namespace within its quota, and another stayed at four times its own

**Found by.** A tester of storage, a model, found the first. A tester who recreated other stores' public bug reports, a model, found the second.

**How it showed.** A rolling restart with kept memory lost objects, with no put beside it. And a namespace that was given a quota on a full node with a disk kept its oldest objects, lost its newer ones, and stayed far over.

**Cause.** A quota counted what the eviction policy had. The eighth of memory that is outgoing has left the policy, even if no drive will take it. So it neither counted nor could be trimmed, until a restart put it back.

**Fix.** A replica counts from when it enters memory until it leaves (`Namespaces::SetInMemory`). `Store::Trim` takes a namespace's outgoing replicas before those of the policy.

**Test.** `QuotaWithDisks.WhatIsAboutToLeaveMemoryCountsAndGoesFirst` failed on 8 seeds of 8. It then always restarted the node, which hid a planted bug in the trimming, so half the seeds no longer do. Both scripts now show no harm.

**The price.** An index of the outgoing by namespace, of about 60 bytes each. At the upgrade, a namespace that was over its quota in this way is trimmed. What it has on a drive only leaves memory.
