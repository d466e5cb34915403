# The disk tier

## The problem

At peak an unread object lasts a few minutes in memory, and the hosts have SSDs. This is the first step: a disk that a node uses
while it runs. It has to hold up no put and no read from memory, give out no wrong bytes, and keep to a budget for wear.

## When to write

| Option | Verdict |
| --- | --- |
| At eviction, with the memory freed when the write ends | Not built. Only the 3% reserve would cover a burst, and a stalled drive would hold its pins |
| Every put | Not built. Spares, and objects that are removed young, would wear the drive |
| **The next eighth of the victims, ahead of need** | They stay readable in memory, and a put takes theirs at once |

The log asks for its next object, and pins it only for each copy of 1 MiB. So there is no queue to bound, and a put can take an object
in mid-save.

Three first versions were wrong, and the unit tests showed each:

- The lead was the put's size and an eighth of memory. Objects larger than that eighth were then evicted in the call that chose them, and none was ever saved. It is now twice the put's size.
- Whichever drive asked first got the object. That was always the same one, so two drives of 15 MiB and 4 MiB of memory held 17 MiB. A drive that is ahead now leaves the work to the others until a backlog grows.
- Declined objects left memory before saved ones. Past the budget, the saved ones then never left. They now go by age.

## Reading

A residue needs the CRC of the bytes that are not sent. Reading whole parts would add up to 64 KiB to each end of a range. Keeping the marks in
memory would take 8 GB for 8 TB. So they follow the object on the drive, one for each block, and one block of them covers 4 MiB.

A read pins no segment, or a stalled reader would stop the log. It checks after each transfer that the segment has not been begun again.

The node checks every block before it sends it, although the reader does too. A drive that lost a write would otherwise put an earlier object,
perhaps another namespace's, on the socket. That object's blocks and marks agree with each other, so the marks must also end in the manifest's checksum.

An answer from a drive is flagged as a filling relay's is. The reader then learns no rate from it, and does not make the node a suspect.

## Measured

`bench/disk/beside_fio.sh`, which leaves out the node and the network. Objects have 64 MiB. The drive was a virtual one, shared with several builds, and its host
caches some of it. So the runs disagree by more than the target's margin, and show only that small ranges are behind.

| Ranges in a read, and readers | File | MB/s | `fio` | Ratio | Bytes read over bytes wanted |
| --- | --- | --- | --- | --- | --- |
| 4 of 512 KiB, 8 | 4, 2, 2 GiB | 625, 1,436, 1,552 | 569, 932, 742 | 1.10, 1.54, 2.09 | 1.02 |
| 8 of 64 KiB, 8 | 4 GiB | 368 | 506 | 0.73 | 1.13 |
| 80 of 20 KiB, 2 | 4, 2, 2 GiB | 287, 277, 400 | 546, 473, 510 | 0.52, 0.59, 0.78 | 1.25 |
| 4 of 512 KiB, 8, with threads | 4 GiB | 445 | 718 | 0.62 | 1.02 |
| 80 of 20 KiB, 2, with threads | 4 GiB | 205 | 373 | 0.55 | 1.25 |

Our ranges begin at any byte and `fio`'s on a block, which accounts for 1.2 of the 1.25. Writes ran at 340-430 MB/s, with 1.001 bytes written for each byte of an object.

Listing the 64 segments of such a file took 13-60 ms. A drive of 8 TB has 30,000 segments, which would be 6-28 s at that pace. That is a projection from 4 GiB, not from the 32 that were asked for.

## Objects that are in use, and repairs

The audit found four faults in the first version.

- One read near a copy's end promoted it, which had others saved. So reading a full node through, with no put, took it from 721 objects to 603.
- An object too large to promote was evicted in its turn, though it was read 50 times a second.
- So was one that was only touched, or read at another replica.
- A node with disks has no free memory, so it took no repair, and a drain moved 0 of 334.

For the first three, a use now only marks the copy. Just before a save would reach it, the log moves it from its tail to its head, on the drive and without the arena. Only a save sets that off, and a drive that is behind gives moves half of its time.
Promotion remains for objects that are hot. On a full node it still pushes out up to one memory's worth, since what it brings back is held twice.

A repair may take the memory of saved replicas, while the drives have room to save others in their place. In the unit test, repairs fill a node of 4 MiB with a drive of 64 to over 56 MiB, and evict nothing.

## Not done in the first version

[disk-restarts.md](disk-restarts.md) has the first two.

- Labels, checkpoints and drop notes. The format has room for labels, and `ScanDrive` lists a drive, but a node starts empty. The log never
  calls `fsync`, and its last segment has no summary until it is full.
- A stalled drive's objects are errors and not misses.
- `status` and the page show nothing of the disks, and the audit and `chaos` have none. The simulator's drives are slow and fail writes, but do not rot, and few of its runs fill a log.
- The benchmarks `disk` and `chat --disk`, and the effect on reads from memory.
- One namespace's small objects can push the others' off a disk, by filling the allowance for its records.
