# One absent node failed a batch's pins on the others

**Who found it.** A tester of the clients, a model.

**How it showed.** One node of six was stopped. With a timeout of 2 s, about 670 of the 830 keys on healthy nodes timed out, and had never been sent.

**The cause.** A call has 32 keys under way, and one that was told to retry kept its place.

**The fix.** Such a key goes to the back of the line. The pauses belong to the 32 lanes, and not to the keys. A key whose work is under way, as from a disk, still keeps its lane.

Giving up the place and keeping each key's own pause was the tester's proposal. During a takeover 65,536 keys would then each retry five times a second, as fast as the new owner could refuse them.

**The cost.** A key that had to retry is pinned after the later ones, so a budget that runs out may leave a gap in a prompt's chain.

**The test.** `KeysThatWaitForADeadHolderHoldUpNoOthers`, which failed before.
