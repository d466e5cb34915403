# One slow block kept a sound drive out until a restart

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** Reads of one block took 7 s. After one client had asked for it, the drive was held, and all 751 objects that only it had were misses a minute later.

**The cause.** [The fix for slow drives](slow-drive-never-given-up.md) repeated the very read that had been slow until it was quick, and a stalled drive is given no other.

**The fix.** The probe reads as much at the start of one written segment after another.

Probing as soon as the reads are given up was weighed, for a block whose read never ends. But such reads use up what may be in flight, and the drive would then pass its probes and serve nobody.
So each read of a slow block still stalls the drive from its fifth second until it ends.

**The test.** `OneSlowBlockDoesNotKeepItStalled`, which failed without the fix.

## What the fix broke

A tester of the fixes, a model, made all but the first 4 MiB of a drive slow. One quick probe ended the stall, and late answers then kept it from stalling again, so its keys could be neither read nor put.

The probes now go to segments at random, and four in a row must be quick. `NorDoesOneFastSegmentEndItsStall` failed before that. A drive that is slow in about half of its segments can still pass them.
