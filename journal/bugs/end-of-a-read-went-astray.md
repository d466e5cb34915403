# Three faults in telling a node that a read has ended

**Who found them.** A tester of [that fix](evicted-in-mid-read.md), a model. They came with it, and were never released.

| How it showed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| After a long read from a node of `217af9ec`, 5 views of 5 were *unavailable* | That node refuses the new message, and the next request took the refusal for its answer | It is sent only to a node whose answer asks for it | `test_only_a_node_that_asks_is_told_of_a_reads_end` |
| After seven reads had timed out, five new objects of six were evicted ahead of those | A read that gives up closes its connections, and has none left to say so | A connection that closes ends its last long read | `SoDoThoseWhoseReadersHaveGivenUp` |
| A client of `217af9ec` had 7 hits counted as 40, and 32 fresh objects of 39 missed | It marks no request as counted | A request that is not of a long read is also known by its id | `test_requests_with_one_id_count_as_one_read` |

The tester's three scripts show no harm now, with the programs of `217af9ec` where they use them.

**The cost.** A read that loses one connection and goes on is not protected from eviction until its next request.
