# One tenant's attributes emptied a pool

**How it showed.** 62 MiB of attributes, on objects of one byte, evicted all 30 of another namespace's objects from a pool of 768 MiB.

**The cause.** Attributes have a small allowance outside the arena. When it was full, a node evicted its oldest objects, whoever's they were and however little of it they freed.

**The fix.** Each page that a namespace holds entitles it to that page's part of the allowance, and the namespace that is furthest over gives way (`node/allowance_shares`).
Going by who has the most was not built: a tenant with many namespaces could keep each below an honest one. Nor was an order for each namespace, which every read would have to update.
A namespace only remembers how far along the common order its oldest replica is.

**The test.** `test_the_namespace_that_fills_the_allowance_for_attributes_gives_way` failed before.
