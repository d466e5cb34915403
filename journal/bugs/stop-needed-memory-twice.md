# SIGTERM took more memory than a node's limit

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** A full node of 2 GiB, whose objects had 2 KiB and 512 bytes of attributes, went far over the limit that the manual and the chart set while it stopped. In a container it would be killed before its deposit.

**The cause.** It wrote every key and manifest to the index while the store still had its own.

**The fix.** Each record is freed as it is written. The heap gives back only whole pages, so records go in the order of their addresses, the index's trees go first, and the heap is trimmed as it goes.
Counting the index against the allowance was the other option. It would cost a fifth of the room for such objects, and a full node of 217af9ec would lose some at its upgrade.

| A node of 512 MiB with 188,744 objects, after as many again were evicted. Its limit is 666 MiB | Before | After |
| --- | --- | --- |
| Running | 549 MiB | 549 MiB |
| The peak while it stops | 681 MiB | 558 and 560 MiB |
| Processor time for the stop, on a busy machine | 1.0 s | 1.4 and 0.8 s |
| Its successor, after 20 s | 628 MiB | 631 MiB |

The tester's node of 2 GiB peaked at 2,003 MiB, from 1,979. Its limit is 2,278.

**The test.** `test_records_are_freed_as_the_index_is_written`.

## The successor

The successor peaks at about 735 MiB while it reads the index, if the old slabs and the index are counted. Those stay charged to the old process's control group, so this matters only for a limit that covers both.
It also stayed about 440 bytes an object above its predecessor, which by extrapolation is just about the limit on the tester's node. Trimming the heap after the start gained nothing, so the new records probably lie in the holes of the temporary ones.

**The fix.** The successor reads the index twice. The first pass keeps only what placing needs, in one array. The second makes each object as it is adopted.

**A wrong first try.** It made the temporary records in the order of their adoption, and freed each at once, so that they would go from one end of the heap. That still left 404 bytes for each object, probably since the allocator fills the newest hole first.

**The test.** `test_a_successor_takes_no_more_heap`.
