# Two small views kept every put out of a full node

**How it showed.** A tester of our fix for [revocations](revocations-evict.md) held two views of 4 KiB, with `--share-memory`. Another namespace's
puts were refused until they were released, though the node held 240 objects that nobody had read.

**The cause.** That fix refused a write whenever some slab could have been emptied but for a pin, however long the pin lasted.

**The fix.** Only a slab that nothing but reads hold is counted on, and those reads are cut off, to be made again. Without such a slab the node evicts
as usual.

**What went wrong.** Our first form also gave up slabs that a write or a removed object's reader held. With one such object in every slab, a tester saw a half-empty node evict all
124 of its objects. Only views count as lasting now, and only while they hold half of the slabs or fewer (`Slabs.OneObjectInUseInEverySlabCostsTheOthersNothing`).

**Readers who came back.** Those who were cut off came back before the writer did, so one object in every slab that was read without a break kept other namespaces' puts out.
Now the node copies that slab's pages while they are being read, and lists an heir that has the copies and shares the other pages. New readers get the heir, and the old pages go with
their last reader. The write waits up to 25 ms for that, since a large one needs many slabs and has only a few attempts. Nobody is refused or waits in order to read.
The tests are `test_readers_of_a_scattered_object_keep_no_other_namespaces_puts_out` and two of `Slabs`: `ReadersWhoComeBackAtOnceKeepNoSlabFromAnotherNamespace` and
`AMovedObjectsPagesAreFreedOnceAndOnlyAfterItsLastReader`. When we took the move out later, the two of `Slabs` failed. **The one on real processes passed, in both of two runs,** since it allows nine refusals in a row, so it does not show this bug.
Beside eight readers of a scattered object, 38 of 96 puts were refused before over sockets and 5 in shared memory, and
none now, with every read right, in one run each. Such a put may be refused 25 ms later than before.

**The test.** `Slabs.ViewsInNearlyEmptySlabsKeepNoPutOut` and `Slabs.ReadsThatKeepASlabFromAnotherNamespaceAreCutOffAndNothingIsEvicted`.

**The cost.** A read may have to be made again when memory passes between namespaces.
