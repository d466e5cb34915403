# `test_a_capped_link_is_no_faster_than_its_cap` failed by chance

**How it showed.** It failed once on busy cores, with a `wire_ratio` of 0.87: fewer bytes on the wire than were delivered.

**The cause.** By reading: with no warm-up, the benchmark read its counters at the moment when the load began, and missed whatever had moved if it
woke late.

**The fix.** It then reads them before it lets the load begin. The test is unchanged.

**The test.** That same test. It has not been seen to fail since, but it had failed only once.

**The cost.** Such a run also counts 50 ms of an idle pool.
