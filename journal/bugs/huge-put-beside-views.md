# A put that could not fit beside views evicted the rest, and was refused late

**How it showed.** In the audit's `huge_put`, with seed 50871, a put of 56 MiB to a node of 64 MiB was told *busy* only after 0.3 s. By then it had evicted objects that were not viewed.

**The cause.** At a write's start, a node counted viewed objects as memory that it could free. It found out only when the bytes had come.

**The fix.** The node counts its viewed pages, and refuses at the header what cannot fit beside them.

**The test.** `test_a_put_that_cannot_fit_beside_a_view_evicts_nothing` failed before.
