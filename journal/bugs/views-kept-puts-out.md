# Two small views kept every put out of a full node

**How it showed.** A tester of our fix for [revocations](revocations-evict.md) held two views of 4 KiB, with `--share-memory`. Another namespace's
puts were refused until they were released, though the node held 240 objects that nobody had read.

**The cause.** That fix refused a write whenever some slab could have been emptied but for a pin, however long the pin lasted.

**The fix.** Only a slab that nothing but reads hold is counted on, and those reads are cut off, to be made again. Without such a slab the node evicts
as usual.

**The test.** `Slabs.ViewsInNearlyEmptySlabsKeepNoPutOut` and `Slabs.ReadsThatKeepASlabFromAnotherNamespaceAreCutOffAndNothingIsEvicted`.

**The cost.** A read may have to be made again when memory passes between namespaces.
