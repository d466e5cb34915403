# The same host, and a guard on reused pages that costs nothing

**The problem.** A profile at real size showed two costs that bought nothing. A fifth to a third of the bytes went through TCP to a
node on the same host. And nodes spent 12% of all processor time getting and zeroing fresh pages, because a page that had been lent
to a socket was given back to the kernel before it was reused ([sending.md](sending.md)).

**The choice.** The arena is made of sealed shared-memory slabs, each for one namespace. Pages are reused as they are within a
namespace, after the reader's receipt or its deadline. A client on the node's host maps the slabs, behind an ordinary byte stream.
[docs/shared-memory.md](../docs/shared-memory.md) describes the result.

**The figure.** In `local` at `9c687fb`, a read costs 0.61 of the processor time that it does over sockets, and so does a put (0.60).
That meets the targets of 0.65 and 0.8, but **on a second machine both were missed**: see below.

| Three turns of 4 s, 32 AMD cores | Shared memory: CPU-s/GB | Sockets | Median wait, ms |
| --- | --- | --- | --- |
| Reads | 0.188, 0.185, 0.186 | 0.298, 0.307, 0.320 | 2.5-2.7 against 3.2-3.4 |
| Puts | 0.229, 0.256, 0.204 | 0.380, 0.364, 0.386 | 19-26 against 35-38 |

The sockets' side has the new guard too, so it also copies a read only once. Repeat it with `rangewell-bench local`.

At about `5601e39`, with the new scheduler, the same machine gave 0.59 and 0.64, in three turns of 2 s. A second machine, on which everything
took nearly twice the processor time, gave these for three seeds of 5 s. Only these fields of its runs were kept.

| Seed | Read: CPU-s/GB, shared and sockets | Ratio | Put | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 0.378, 0.506 | 0.75 | 0.376, 0.465 | 0.81 |
| 2 | 0.401, 0.535 | 0.75 | 0.307, 0.425 | 0.72 |
| 3 | 0.390, 0.477 | 0.82 | 0.425, 0.511 | 0.83 |

Sharing saves about the same there, 0.09 to 0.13 CPU-s/GB of a read, but what is left costs twice as much. That is probably the one copy from cold memory,
which both sides make. It was not profiled, and no other way of copying was tried.

## Keeping clients from writing

These were weighed on paper. Only the last was built.

1. **One file, and a read-only descriptor for clients.** The node could then punch holes, and pass single pages between namespaces.
   But whoever has a descriptor can open it again through `/proc/self/fd`, and root in a container passes the permission check. Engines
   usually run as root.
2. **One sealed file, for tokens that may read everything.** Tenants would get sockets, and one revocation would retire all the memory at once.
3. **Sealed slabs.** `F_SEAL_FUTURE_WRITE` stops everybody but the mapping that the node already has. It also forbids punching holes, which a
   trial confirmed. So memory goes back to the kernel only a slab at a time, and the node has to move pages to empty one.

The seal matters for a restart that keeps its memory, too. A new process can map the old slabs only for reading. It would have to treat
them as it does after a revocation, and leave some room for new slabs, because it cannot move pages within the old ones.

## What keeping namespaces apart costs

`bench/scaling/tenants.py` puts the same objects into a full node of 2 GiB. One run, on a busy machine:

| Namespaces | The node's CPU-s/GB | Bytes moved, over bytes put | Memory that holds objects |
| --- | --- | --- | --- |
| 1 | 0.22 | 0 | 0.964 |
| 4 | 0.36 | 0 | 0.964 |
| 64, of which 32 get slabs of their own | 0.73 | 0.17 | 0.924 |

So the guard is free for one namespace, or without a secret, and not for several that churn together. With four, no page was moved, so the
cost is presumably that of new memory for slabs that change hands, which the old guard paid for lent objects only. Letting a
namespace evict its own objects first would avoid it. That was not tried.

## Huge pages

This kernel, like most, has huge pages turned off for shared memory. I expected to need a setting, but `MADV_COLLAPSE` ignores it, and works on a
sealed file. A throw-away program gave these seconds per GB, in two runs:

| | First fill | A client's first copy | Its second | Freeing |
| --- | --- | --- | --- | --- |
| Shared, small pages | 0.78, 0.85 | 0.18, 0.19 | 0.09, 0.09 | 0.40, 0.38 |
| Shared, collapsed | 2.07, 0.29 | 0.10, 0.10 | 0.09, 0.10 | 0.01, 0.01 |
| Private huge pages, as before | 1.38, 1.90 | 0.11, 0.10 | 0.11, 0.10 | 0.01, 0.01 |

The first fill varies too much on this virtual machine to compare. It is slow enough that the node collapses each huge page as it is first
written, and not all of an object's when they are allocated.

## Puts

A client may not write the arena, so the node must make the last copy. Splicing the caller's pages into a socket would need no other, but the node could then
read them after the call had returned, and they would have to bypass TLS. A ring of 1 MiB costs a second copy that stays in the cache. It met the
target, so splicing was not built, and the ring's size was not tuned.

## What went wrong

- **Receipts slowed `storm`.** On loopback nothing had needed one before. Alternating with `1b230a6`, it gave 38,200, 37,900 and 40,800 reads/s against 42,900,
  42,100 and 42,900. A receipt that the node does not time now waits up to 10 ms, to leave with the next request. **That was not shown to help,**
  so receipts may be the wrong guess. In turns, `1b230a6` gave 41,400, 45,100 and 44,500; prompt receipts 39,500, 40,700 and 37,200; and waiting ones 39,800, 43,100 and
  36,900. On the second machine there was little loss to find: 22,700, 22,900 and 22,600 against 23,500, 22,700 and 22,300, with a p99 about 7% higher.
- **A checksum is not enough for a late reader.** A writer can make other bytes with the same CRCs, so the reader also looks at its deadline after it
  copies. A story in the simulator makes such a forgery.
- **The benchmarks lost sight of shared bytes,** so `wire_ratio` fell to 0.5, and a `cut` no longer hid a node from its own host. Two of their tests caught this.
- **An attacker with the source** could not write the arena through a mapping, see another namespace, or get a wrong byte. But 63 views of tiny objects, one in each slab, locked every other
  namespace out of a node. The put that they kept out evicted nearly everything first, and looked through all replicas before each eviction, which took 19 s. Views are now charged for whole
  slabs, and a write stops evicting when that cannot help. Stalled reads in every slab can still make a write evict too much, on the way to its own namespace's objects.
  The attacker also found that a test of relays had been removed with nothing in its place, and it is back.

`tests/planted/plant.py "shared memory"` plants eleven bugs. The tests caught all of them at `9c687fb`.

## The large node: not explained

A node of 62 GiB once read a quarter slower than one of 2 GiB. Reading the old measurement again shows that it always timed the large node first, so
`bench/scaling/large_node.py` now takes both orders, and reports the share of huge pages. `bench/scaling/memory_speed.py 62` times the machine's own memory, a GiB at a time.
The one run that was tried was stopped after 90 s, before any read was timed, since a fresh virtual machine fills memory slowly. It showed only that, with slabs, 99.9% of the
large node is in huge pages, and 99.2% of the small one. The probe did not finish in its 45 s either. Allow each five minutes.

The results of `local` are `bench/results/local-9c687fb.json` and `bench/results/local-5601e39.json`.
