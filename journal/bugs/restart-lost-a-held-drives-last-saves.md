# A clean restart lost what a held drive had saved since its last label

**Who found it.** A tester of faulty drives, a model, in a random run on real processes.

**How it showed.** A drive failed while puts went on, and was held. Its node was restarted with a custodian, and the drive was sound again. 39 of 464 objects were misses for good. None was lost without the restart, or if that came before the drive was held.

**The cause.** Kept memory carries the label that a drive could not take, but had none for a drive that was held. What the node had set aside for that drive ended with its process.

**The fix.** Kept memory has a label for a held drive too, with the state of the shards from when it was held. Unlike the others, it is judged as the drive's own would be, since the node has missed that drive's removes.
It goes in a field of its own, so that no release can take it for one that needs no judging. A run that never gets to read the drive passes the label on.

**The test.** `OneKeepsWhatItHadSavedSinceItsLastLabelThroughRestarts`.

## Still open

A label names objects, and only their segment's summary says where they lie. The summary of the segment that was being filled may be unwritten, so those of its objects that have left memory are still lost.
Carrying their listings in kept memory would serve them in the next run. They would be lost at the one after, unless that summary were also written again under its old run's name. That was not tried.
`ButItStillLosesItsLastSegment` shows it.
