# No quota is enforced after a wipe while a meta server is gone

**This bug is open.**

**Found by.** A tester of the operator's tools, a model.

**How it showed.** etcd's data and one of two meta servers were lost. A minute after its last put, a namespace with a quota of 4 MiB held 63.75.

**Cause.** By reading: since [an earlier fix](quota-lifted-after-a-wipe-returns.md), restored quotas wait for every server, any of which may know of a later one.

No fix has been tried. The story `QuotasStillWaitForAServerThatDiedWithTheLedger` asserts today's behaviour.
