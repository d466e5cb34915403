# A drain or a crash makes a quota evict, when surplus copies replace replicas on a disk

**Who found it.** A tester of the fixes, a model.

**How it showed.** One of three nodes with disks was paused until its replicas were rebuilt, and returned with surplus copies in memory. The namespace was 10% under its quota. Another node, whose replicas were mostly on its disk, was drained or killed. With no put, 255 of 800 replicas were evicted beside an empty drive. Each object kept one copy. `217af9ec` evicted 535.

**The cause.** A surplus copy takes the leaver's place with no copy being made. `Store::SetReplicaSet` then counts it in full, and only `Publish` marks a replica as one that may leave for a disk.

**The fix.** In a pool with disks, a surplus copy that begins to count is charged as a repair's copy is.

**The tests.** `NorDoSurplusCopiesThatTakeThePlacesOfReplicasOnADisk`, and `test_a_drain_evicts_nothing_when_surplus_copies_replace_replicas_on_a_disk` on real processes.
