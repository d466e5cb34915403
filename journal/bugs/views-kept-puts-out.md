# Two small views kept every put out of a full node

**How it showed.** A tester of our fix for [revocations](revocations-evict.md) held two views of 4 KiB, with `--share-memory`. Another namespace's
puts were refused until they were released, though the node held 240 objects that nobody had read.

**The cause.** That fix refused a write whenever some slab could have been emptied but for a pin, however long the pin lasted.

**The fix.** Only a slab that nothing but reads hold is counted on, and those reads are cut off, to be made again. Without such a slab the node evicts
as usual.

**What went wrong.** Our first form also gave up slabs that a write or a removed object's reader held. With one such object in every slab, a tester saw a half-empty node evict all
124 of its objects. Only views count as lasting now, and only while they hold half of the slabs or fewer (`Slabs.OneObjectInUseInEverySlabCostsTheOthersNothing`).

**What is left.** Readers who are cut off come back before the writer does. So one object in every slab that is read without a break still keeps other namespaces' puts out. It is a
[known issue](../../README.md#known-issues).

**The test.** `Slabs.ViewsInNearlyEmptySlabsKeepNoPutOut` and `Slabs.ReadsThatKeepASlabFromAnotherNamespaceAreCutOffAndNothingIsEvicted`.

**The cost.** A read may have to be made again when memory passes between namespaces.
