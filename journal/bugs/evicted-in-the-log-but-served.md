# The replica log said "evicted" of replicas that stayed

**Found by.** A tester who checked clients' records, a model.

**How it showed.** A node with a disk was restarted with less memory. It went on serving replicas whose last line in `--replica-log` was `evicted`.

**Cause.** Kept memory that does not fit is logged before the drives are read, and some of it is on them too.

**Fix.** Each such replica that a drive turns out to have gets a `recovered` line.

**Test.** `test_the_replica_log_takes_back_an_eviction_that_a_disk_made_good`.
