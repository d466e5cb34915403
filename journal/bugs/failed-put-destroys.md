# A put that took no effect destroyed the key's object

**Found by** a review of `d553a18`, and by the audit's `holders_away`. While an object's holders were away for over a lease, a put of
its key that timed out or was invalid left the key empty for good.

**Cause.** The put's first request retired the lost version.

**Fix.** A lost version now stays until the new record overwrites its own. The put first waits for the old leases, which changes nothing
(`Retirements::EndLeases`). Its replicas are published *before* the record is written, because sealed ones go with their writer, and a
writer that died just then would leave the key with neither version. A holder that returns during that write is told to drop its replica only once the write has landed.

**Tests.** The stories `APutThatFailsLeavesALostObjectAsItWas` (8 of 8 seeds failed before) and
`AWriterThatDiesAsItReplacesALostObjectLeavesOneOfTheTwo` (4 of 8). The review's script now loses nothing.

**Cost.** None that I know of: a replacement takes one write to the ledger in place of two. If a node fails during that write, the put
[makes that replica good](put-in-doubt-waited-for-no-repair.md). Not measured.
