# Reads and views waited out their timeouts behind a paused node

**Found by** a tester of the core, a model, in two ways.

| How it showed | Cause | Fix | Story |
| --- | --- | --- | --- |
| With 24 reads waiting for a paused node, 9 of 9 reads of objects that had moved timed out, and so did 6 of 6 with `fail_fast` | A suspect node is given 24 chunks, and only a chunk in flight led to a new lookup | A read whose sources are all silent looks up again every 500 ms. With `fail_fast` it does not use a cached placement whose holders are down | `AReadThatQueuesBehindOthersAtAPausedNodeLooksUpAgain` |
| 6 of 6 views timed out after 5 s, so the documented fallback to a read never ran | Nothing watched a view's node for silence | A slow view looks its key up again, and is *unavailable* if the owner has given the node up, or after 3 s of silence | `AViewGivesUpOnAPausedNode` |

**Cost.** Two lookups a second for each waiting read.

**First tries.** The tester's scripts still failed after them. A holder that had answered that it lacks the object counted as not silent, so reads of objects with two replicas never looked again. And with the limit on silence alone, each cached key's first view waited 3 s.
