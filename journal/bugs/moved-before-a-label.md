# A crash lost labelled objects that had just been carried on

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** Ten objects were saved, labelled and read. Puts made the node copy them to the front of the drive, and reuse their old place. It was killed within a second, and they were gone.

**The cause.** The copy is a new listing, which only the next label names. The old one, which the label did name, had been overwritten.

| Option | Outcome |
| --- | --- |
| Wait for a label before a segment is reused | The log would depend on the node's first thread, and would stop for good on a drive that takes no labels. Not built |
| Give the copy the old listing's id | A label is a bitmap from its oldest id on, so one much-read object would make it grow without end. Not built |
| **The copy lists the ids that it was moved from, and a label that names one stands for it** | **Chosen.** It keeps the id in the last durable label, and the latest seven |

The copy and its summary are flushed before the next segment is begun. If a scan finds both, it takes the older, since only that is sure to be whole after a loss of power.

**The test.** `ACrashLosesNoLabelledObjectThatHasSinceBeenCarriedOn`, with up to thirteen passes of the drive between labels.

**The cost.** One more flush for each segment with a move, and about 14 bytes in a moved object's listing. The format's version is the same: an older reader ignores the field, and loses what it lost before.
