# An old copy of a disk cost its original's objects

**Found** by [starting a node with its disks and old copies of them](../bare-debian.md#an-old-copy-empties-the-disk-beside-it). Three runs lost 0, 37 and 78 of the 78 objects that were only on disk.

**Cause.** A replica has one copy on disk, and a starting node kept the first that it read. If that disk's label was then refused, the replica went with it.

**Fix.** A version is taken from the disk whose label has the later lease in that version's shard. Owners judge labels by that same stamp, so this disk is believed if either is.
Nothing can come back by it: each replica still rests on the label of the one disk that it came from, as if that had been read first.

| Other option | Why not |
| --- | --- |
| Keep both copies until they are judged | Every drop, eviction and label would have to know of the second. One that was missed could bring a removed object back |
| Read the disks in the order of their labels | The order can differ between shards, and a stalled disk would hold up the rest |
| Compare the labels' numbers | They mean nothing between nodes |

**Tests.** `AnOldCopyCostsItsOriginalNothing` failed before, after a crash and with kept memory. `AnOldCopyBringsNothingBackBesideItsOriginal` and `ARecentCopyBringsNothingBackBesideItsOriginal` guard the other side.
Two unit tests cover labels whose order differs between shards, and a version that a later put was given too.
Four runs of the first steps, on real processes, lost none of 159 objects. In each, both old copies were refused and the removed key stayed a miss.
