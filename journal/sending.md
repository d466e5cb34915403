# Copying sends against page-lending sends

**Pages are [no longer lent to sockets](bugs/loans-outlasted-their-connections.md).** This page says what that had gained. They were later [lent again, in another way](send-and-confirm.md).

## The problem

Under `storm`, the floor spent 33% of its time copying out of sockets, 28% copying into them, and 12% clearing the
pages that it copied into. A node that copies does the same and checks besides, so it can only trail the floor.
`vmsplice` and `splice` hand the socket references to the node's own pages instead. The catch is that the kernel
reads those pages whenever it likes, even after the connection is closed. If they hold another object by then,
the reader gets that object's bytes. Its checksums would refuse them, but they would have left the node.

## Ways to make lending safe

1. **Hold the pin until the reader's receipt**, and replace the pages if none comes. This was the plan. It was
   dropped unbuilt, because it takes the reader's word: one that sends its receipt first and reads afterwards
   would get somebody else's object.
2. **Never write a lent page again.** When an object that was ever lent is freed, its pages go back to the kernel
   (`MADV_DONTNEED`), and the next object faults in new ones. Whatever refers to the old pages sees the old
   bytes. This needs no message and no trust, and it is what the node does.

Headers and residues lie between the lent runs. They are copied to a staging area that obeys the same rule.
Each thread has one pipe, and what a full socket does not take is thrown out of it, so `Stream::Lend` behaves
like `Write` and a connection needs no more descriptors. Where `vmsplice` is forbidden, and in the simulator, it copies.

New pages cost about as much as one copy, and most objects are hardly read. So an object is lent only once as
many bytes as it holds have been copied from it, and only to reads of 128 KiB or more in runs of 4 KiB or more.
Those two limits are guesses and were not tuned.

`tests/unit/lending_test.cc` uses real sockets. One test shows that an overwritten page does reach a late reader.
The next evicts the object and fills its place, and the late reader gets only the old bytes. It fails if the
pages are not renewed.

## Figures

One build, with lending switched off and on, two turns of 2 s each on 32 AMD EPYC cores:

| | Copying: reads/s, CPU-s/GB | Lending | Floor |
| --- | --- | --- | --- |
| `full` | 269-296, 1.28-1.38 | 471-481, 0.76-0.80 | 321-332, 1.05-1.10 |
| `storm` | 16,650-17,400, 1.44-1.50 | 22,790-22,940, 1.10 | 19,280-19,440, 1.27-1.29 |

The worst traffic for lending reads each object just often enough to lend it, and then evicts it. With `write`
changed to read each new object eight times, copying stored 5.4 GB/s and lending 5.1 (one turn each, on an Intel
machine). That is within the noise, and at most a small loss. Lending won. Copying stays for cold and small reads.

Not measured: Zipf keys with large objects, how long renewing a large object holds up its thread, and how far it
breaks up huge pages over days. Pages that a stalled socket still refers to are memory outside `--memory`.

## What else the profiles showed

- Residues took 7% of `storm`, waiting for cold cache lines at the edges of ranges. Prefetching four ranges ahead
  did nothing at first, because g++ had deleted the loop. With it kept, they took 2-3%.
- Two tiny functions that run just after ISA-L's CRC took 3%. ISA-L 2.30 seems to leave the wide registers dirty;
  after a `vzeroupper` they fell out of the profile's top.
- Receiving 1 MiB at a time instead of 256 KiB changed nothing. Nor did one connection for a `full` read instead
  of four, when the machine is saturated, except for a better p99 (52-55 ms against 62-69).
- `std::sort` made planning 10,000 shuffled ranges take 0.83 ms, or 1.47 into as many buffers. A branchless
  quicksort takes 0.53 and 0.86.
- Meta servers and clients gave up their frame buffer after every large answer. Keeping it took four servers from
  241,000 to 357,000 lookups/s. Each of four still does less per core than one alone, and I did not find out why.
- What is left of `full` is nearly all the reader's one copy, from cold memory to cold memory.
