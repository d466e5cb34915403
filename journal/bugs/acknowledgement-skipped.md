# A node that waited for room left bytes unacknowledged

**Found by** reading `WriteHandler::Receive`.

**Cause.** A turn that took in bytes, and then had to wait for room, sent no acknowledgement. The next turn acknowledged only bytes of its own.
If the writer's window ended just where the node's pages did, each waited for the other, until the writer took the node for silent.

**Fix.** The node acknowledges before it waits.

**Test.** The story `BytesAreAcknowledgedThoughTheNextMustWaitForRoom` failed on all 8 seeds before. Its writer has a window of one page. We have not seen a real client stall.
