# The checkers excused losses

**Found by** a review of `d553a18`.

**The simulator.** One excuse unprotected an object for good, trouble at any meta server excused every node, and so did an eviction by a repair.
`check/survivor_watch` now holds each miss, drop and acknowledgement against the replicas that existed, and accepts only 5 s of a holder's own
trouble. No repair may evict, no stray replica may be left, and a last spare has 3.17 s and not 3.5. Seeds from 10,000,000 on have harder faults (`random/variant.h`).
The first 5,000 or so ordinary seeds and 4,000 hard ones found [one bug](put-in-doubt-counts-a-dead-replica.md).

A needless repair is noticed only if it sheds, so the stories that look for one now add room for it. Seed 1020513 of `d553a18` was put down to the check, which counts
two cuts under a second apart as one loss. It was not widened, and no seed has met it since.

**The benchmarks.** A holder's long silence excused its dropping the last replica. It now does only if a newer version had appeared. A miss was blamed if a later read
succeeded, although relays outlive their holders. That is now allowed if the logs account for every replica, a holder was killed, and the read began within a lease.
`tests/bench/judge_test.cc` has both; the run that raised the false alarm was not repeated. `rangewell-bench run` exits with 1 after a broken promise.
