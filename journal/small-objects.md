# Small objects

[store-split.md](store-split.md) has since replaced these pages with runs of smaller ones, and raised the loans to half of the slabs.

## The problem

A page grew with its node, to 64 KiB at 8 GiB, and a replica took a whole one. The allowance for keys and tables, a 32nd of the
memory and 32 MiB, would have ended soon after even with small pages: a replica takes about 1,100 bytes of it.

## Pages

Pages have 4 KiB below 32 GiB. What used to be a page is now an aligned block of them. An object of four blocks or more takes whole
blocks, and loose pages only if no block is free. `PagedBytes::At` gives a whole run, so loops over buffers get no longer.

Not built: 4 KiB pages without blocks, since churn would cut large objects into ever shorter runs; and 1 KiB pages, since
compaction walks every page under the store's lock.

Medians in ms of 60 objects of 32 MiB (120 for puts) on a node of 8 GiB, old and new in turns, with every byte compared. The ranges are
80 of 20,000 bytes. The three cores were shared with other work that tailed off, which favours whatever ran later, and the old
program was also some commits older. So this shows no large loss, and neither a gain nor the absence of a small loss.

| Run | Put | Read, shared memory | Ranges | Read, socket | Ranges |
| --- | --- | --- | --- | --- | --- |
| old | 60.1 | 30.2 | 5.83 | 40.4 | 3.75 |
| new | 45.2 | 17.8 | 1.61 | 36.0 | 4.51 |
| old | 51.7 | 28.0 | 4.36 | 37.9 | 2.31 |
| new | 34.9 | 16.6 | 1.81 | 30.0 | 2.40 |
| old | 32.2 | 15.3 | 1.58 | 25.6 | 1.79 |
| new | 25.9 | 10.2 | 1.29 | 22.2 | 1.54 |

## The allowance

It borrows empty slabs, up to a quarter of them. The first plan was to lend huge pages, but a memfd that is sealed against writes
allows no holes. Attributes earn no loan. A slab goes back only when the heap, trimmed and measured, fits without it.

One node of 2 GiB, whose documented limit is 2,278 MiB, was given 400,000 objects of 1,000 to 8,000 bytes and then 600 of 8 MiB. It held
284,422 small ones, with 1,220 MiB of their own bytes, and peaked at 2,082 MiB. It used to have 131,072 pages. That run showed two mistakes:

- A replica took 1,100 bytes of heap, and was counted as about 900. The constant rose from 544 to 768.
- The heap was trimmed whenever the overhead had halved. It ended at 128 MiB, over the 96 allowed, with no halving to come, so the
  slab was never given back. Trimming is now tried again and again, for a 500th of the time at most.

After those changes, 300,000 small objects left 284,421, and the peak was 2,096 MiB. The slowest large put took 0.09 s, and the slab was
still lent a second after the last. In a run of 150,000 it was back within 10 s more, with the heap at 14 MiB. No larger node has been filled,
so how long a trim of a heap of several GiB holds a node up is not known.

## `put_many`

65,536 keys of 1 KiB, with three nodes, two meta servers and the client on three cores. The 30 s went with the ledger's records.

| | Seconds | Core-seconds: client | Nodes | Meta servers |
| --- | --- | --- | --- | --- |
| 64 at once, each on the idlest thread (three runs) | 8.2, 8.8, 8.7 | 6.9-7.3 | 6.8-7.6 | 6.4-6.9 |
| 64 at once, on the call's thread | 6.7 | 4.0 | 6.3 | 5.6 |
| 256 at once, each on the idlest thread | 7.0 | 6.5 | 6.3 | 5.2 |
| 256 at once, on the call's thread | 6.2 | 4.5 | 6.0 | 4.8 |

The trial (commit `55c81a5`, not taken in) had small puts share one thread. It is the idlest when the call begins, since the call's own is usually the one that serves lookups.
256 at once was not worth four times the connections.

A second or two is not reached. The profile is flat: the kernel has 29%, the allocator about 13%, and no function of ours has over 4%.
[Batches](small-puts-in-batches.md) have reached it since.
