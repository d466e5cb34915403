# A loss of power lost objects that were labelled long before

**Who found it.** A tester who recorded clients' requests, a model.

**How it showed.** The drive honoured every flush, and at a loss of power each block that had been written since was new or old. Three cuts in a label's flush lost all 150 labelled objects each.
Eight of 12 cuts at random moments lost a segment, 217 to 244 objects.

**The cause.** The open segment's summary is rewritten in place, before each label and when the segment is full. It ends at a fixed place and had its newest listing last, so every byte moved.
It has one checksum, so a torn write also lost what earlier summaries had listed.

**The fix.** The newest listing now comes first, and the segment's start last. So a longer summary has the bytes of the one before in the same places, but for the 16 of its trailer.
The log writes all blocks but the last, flushes, and then writes the last. Until that lands, the old trailer describes the old summary, which is still whole.

The format's version and the scan are unchanged, since protobuf takes fields in any order and the scan sorts listings. There is no second place, so there is no stale summary to be found in one.

## Options

| Option | Why not |
| --- | --- |
| Two places for interim summaries (not built) | They take room from objects, and `217af9ec` would not look there |
| A chain of frames, one for each label (not built) | `217af9ec` needs one whole frame, and writing that would overwrite the chain |
| A copy of the open summary in each label (built by another fixer, a model) | It passed the tester's cuts too. But a summary over half of a label's place stayed exposed, and by arithmetic an idle drive would write from 2.6 to 145 GB more a day |

## Why the simulator missed it

- A summary of one block cannot tear. The seeds' drives have segments of 1 MiB, and too few objects end in one: of 4,155 summaries in 200 seeds from 25,000,000, none had a second block. So the seeds still say nothing of this code.
- Its checks take a kill for the loss of all of a node's replicas. They judge what comes back from a drive, and do not ask that anything does.
- The unit tests' drive ignored flushes. One test had "a torn summary costs its segment" in its name. It flips a bit, so it is now named for rot.

## The tests

- `StoreWithTornWrites.WhatWasLabelledOutlivesALossOfPowerAtAnyMoment` scans four torn images after each step of the drive. It fails without the fix, and with each of three planted bugs: no order, no flush, and listings that move.
- The story `TornSummaries.CostNothingThatWasLabelled` has small objects. Two of its 12 seeds fail if the blocks are written at once. Its first form, with larger objects and four seeds, passed without the fix.
- The tester's script loses nothing in its 3 cuts in a flush, or its 12 at random moments.
- One drive of 32 KiB objects went back and forth between `217af9ec`, the code before the fix and the code after it, through four kills and four stops. Each start found every object.

## The cost

One more flush and one more request for each summary of several blocks that replaces another. At first a segment's first summary paid too, and [saves waited behind it](slow-flush-stopped-saves.md). It takes no more room and writes no more bytes.

Four clients put for 7 s to a node with a file of 2 GiB on a virtual disk, which other work shared. The noise hides any difference. These are MB/s written, in alternate runs:

| Objects | Before | After |
| --- | --- | --- |
| 1 MiB | 738, 788, 791 | 740, 696, 867 |
| 32 KiB | 106, 97, 0 (not looked into) | 130, 125, 75 |

## Its limit

It relies on each block of 4 KiB being left old or new. A drive that garbles a block as the power fails still loses that segment.
One that tears between sectors of 512 bytes can lose it only while the flushed summary is under one block, which is about 30 objects.

## Two places, which ended that limit

A segment now has two places for its summary, and they are written in turn. They take every other block from the segment's end, so both can grow. A scan takes the one with more listings.
A segment's start says which layout it has, so earlier drives open as they are. The order of listings and the late last block are gone, and so is their flush: a summary waits for one only if no label's has covered the summary before.

| Option, none built | Why not |
| --- | --- |
| A chain of frames, each with the new listings | A slowly filled segment has thousands, which a start would read one after another |
| A spare copy just below the summary | If the summary is garbled, its place must be searched for among objects' bytes, where a client could have forged one |

**The cost.** A summary's room twice over: one more block in a segment of large objects, 4% for objects of 4 KiB, and 11% for the largest attributes. The memory for records keeps that under a thousandth of a large drive. A start makes one or two more reads for each segment.

**The test.** `StoreWithTornWrites.SoItDoesIfTheBlocksThatWereBeingWrittenAreGarbled`.
