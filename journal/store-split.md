# Splitting the store, and what a small replica costs

## The problem

`node::Store` held the index, the eviction order and the memory in one class. An inventory for any shard, a preemption, an
eviction of pinned objects and a compaction each passed over every replica. A replica took about 1,100 bytes of heap, and a
page of up to 64 KiB. The aim is 1,500 bytes for each object in all roles together.

## Pages

| Option | Waste for objects of 256-1,024 bytes | Why not, or why |
| --- | --- | --- |
| Pages of 4 KiB ([small-objects.md](small-objects.md)) | 3,456 bytes | Over the whole aim |
| Cells in size classes | About 90, by arithmetic | Not built. Freeing a cell frees no page. With 6 cells to a page and half a million pages, a put that needs one page would evict about a ninth of the node, unless cells were compacted too |
| Small objects on the heap | About 8 | Not built. They could have no views, and would not outlive a restart |
| **Pages of 128 bytes, kept as runs** | 64 | Any freed page serves any object, so the accounts stay exact and nothing is compacted |

An object takes the shortest run that holds it, or else the longest ones. `arena_test` churns a full arena, and holds large objects to
runs of 256 KiB on average. If small objects leave many holes, a large one does get short runs, and is slower to send until it goes.
That has not been timed.

A wrong guess: the relays' reserve could stay 3% of the pages. It was then no multiple of a block, so the largest relay no longer fitted.

## The record

| Change | Saves, by the sizes of the types |
| --- | --- |
| One allocation for the record, its key, its digest and the policy's state, with intrusive trees | About 400 bytes |
| Packing a small object's tables while nobody has it open | About 400 |
| A read history only once it has been read, and an offer only while it is on offer | About 70 |
| B-trees of 12-byte slots, which hold 32 bits of the version | Two of them take about 35, where one `std::map` took 48 |

Packing needs to know when the last pin has gone. A destructor that called back would need the store's lock, under which pins are
sometimes dropped. So the memory tier lists the replicas that have been opened, and looks at two for each that joins. The same list
replaced three of the passes over everything. A pin is therefore still a `shared_ptr`.

A search for one namespace's victim, and the count of old spares, now stop after 1,024 steps. A search still passes over all objects that
are being read just then, which the rate of reads bounds.

## Measured

One store of 2.4 GB, as in `many` at 30 million objects, was given 3.75 million replicas of 256-1,024 bytes with keys of 40, on one core of a saturated machine.
It held 2.16 million. Each took 373 bytes of heap and 63 of its last page, so two take 872. About 17 of those are for the tree of each slab's
replicas, which every pool has had since pages are lent to sockets. Listing an eighth of the shards took 370-500 ns an item, and encoding 120-300 more,
so about 0.2 s. A replica took 14-23 us to write, and the slowest 0.12 s, which was not explained. The three trees' cache misses were two fifths of the profile.

The whole change, on 32 quiet cores, old (`33711a2`) and new (`3088886`) in turns. The new one also has the split of a connection's handlers.
`full --rounds 1 --seconds 4`, `kestrel --seconds 8 --warm-up 3`, and `many --objects 800000 --node-bytes 2GiB --rate 5000 --seconds 20 --warm-up 2`, whose objects have 1-8 KB:

| | Old | New |
| --- | --- | --- |
| `full`: CPU s/GB | 1.30, 1.31, 1.34 | 1.26, 1.28, 1.35 |
| `full`: p99, ms | 96.9, 95.5, 93.9 | 93.4, 93.7, 101.1 |
| `kestrel`: CPU s/GB | 25.0, 26.8, 24.9 | 26.8, 27.4, 24.4 |
| `kestrel`: p99, ms | 21.0, 22.6, 21.1 | 21.7, 24.7, 21.2 |
| `many`: bytes per object | 16,860, 17,160, 16,710 | 3,086, 3,095, 3,037 |
| Of which the nodes', with their fixed costs | 15,180, 15,500, 15,050 | 1,383, 1,409, 1,375 |
| `many`: puts a second, flat out | 29,040, 25,080, 29,060 | 30,920, 30,060, 32,410 |
| `many`: put outage, s | 2.67, 2.45, 2.52 | 2.40, 2.55, 2.36 |
| `many`: p99 of the worst second, ms | 21.9, 24.1, 22.9 | **37.1, 37.1, 41.1** |

The worst second got worse. The likely cause, which was not checked, is that inventories now reach a new owner as fast as it answers,
where the nodes' passes used to space them out. `kestrel`'s p99 was higher in each pair, by 0.1 to 2.1 ms, which is about the spread of
either side. 30 million objects were not run.
