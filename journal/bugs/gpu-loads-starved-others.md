# Two loads from a silent node held up every other load into that GPU

**How it showed.** In a review of `d553a18`, a load from a healthy node timed out beside two loads from a paused one.

**The cause.** Each load may take half the ring of pinned memory, and keeps its slots while it waits for its node.

**The fix.** A load that has no chunk under way, and finds no slot, takes one chunk of ordinary memory. So every load can always go on.

**The test.** `test_loads_from_a_silent_node_hold_up_none_from_another`.

**The cost.** Up to 8 MiB for each load while the ring is full, and such a chunk is copied from memory that is not pinned. Its speed was not measured.
