# A fresh copy of an object in use is shed (open)

**Who found it.** The last tester, a model, in a record of `2d0d0eaf`.

**How it showed.** Four full nodes of 32 MiB took 60 MiB/s of puts, and one was drained. Of 30 objects that were each read four times a second, 1 to 3 were left with one replica, in five runs of six. `1e617b82` does it too.

**The cause.** By reading, a copy arrives with no history of reads, so it can be shed before any read is reported to it.

**The fix.** None was tried, since no time was left to test one. The source could say that the object is being read, as [kept memory now does](restart-shed-objects-in-use.md).

**The test.** There is none.
