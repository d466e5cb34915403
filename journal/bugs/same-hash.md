# Two namespaces with one hash read each other's bytes

**How it showed.** A review of `d553a18` found such a pair of names in 85 s. Each saw the other's objects in shared memory, and could read a version
that it knew.

**The cause.** Nodes told namespaces apart by the 56 bits that begin a version.

**The fix.** Slabs, replicas and relays go by the name. A version of another namespace is a miss, for reads, manifests, rechecks and withdrawals.

**The test.** `test_two_names_with_one_hash_are_two_namespaces`, which failed before.

**The cost.** A string for each replica and slab. Such a pair still shares the budgets that go by namespace.
