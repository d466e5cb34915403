# A fresh copy of an object in use is shed

**Who found it.** The last tester, a model, in a record of `2d0d0eaf`.

**How it showed.** Four full nodes of 32 MiB took 60 MiB/s of puts, and one was drained. Of 30 objects that were each read four times a second, 1 to 3 were left with one replica, in five runs of six. `1e617b82` does it too.

**The cause.** By reading, a copy arrives with no history of reads, so it can be shed before any read is reported to it.

**The fix.** The source says with the manifest that the object is being read, as [kept memory does](restart-shed-objects-in-use.md). The copy then counts as that for 4 s, in which it hears of enough reads to judge for itself.
Sending the count of reads was the other option. That would fade during a long copy, and a spare that is being read needs no rank among others.

A later tester's script drains one of four full nodes under puts. It left 7 of 60 hot objects with one replica, and one kill then lost 3. It now leaves none.

**The test.** `ADrainsCopyCountsAsBeingReadIfItsObjectDid`.
