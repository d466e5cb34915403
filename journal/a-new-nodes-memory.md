# A new node takes its memory ahead of puts

**The problem.** A put into memory that the kernel has yet to supply takes a fault for each small page, and the pages are then copied into a huge one.
A trial on a busy Zen 5 machine had a new node store at a third of a warm one's speed. On the quiet machine it is 1.6 times as slow. A new node is the one that gets the most puts and repairs.

**The choice.** The node's main thread, which otherwise only waits for a signal, has the kernel supply the arena, 16 MiB at a time and in the order in which slabs are taken (`storage/memory/arena_warming.cc`).
It is the thread that copies kept memory after a restart, and it does that first. So a restart still needs only one slab more, and a signal waits for one step at most.

| 4 GiB, puts of 128 MB, three runs in turns | New memory, p50 ms | Used memory | The node's CPU-s/GB, new | Used |
| --- | --- | --- | --- | --- |
| Before, at once | 54, 58, 54 | 32, 46, 31 | 0.40, 0.41, 0.37 | 0.21, 0.26, 0.21 |
| Before, after 3 s | 53, 51, 55 | 44, 32, 34 | 0.40, 0.38, 0.39 | 0.27, 0.21, 0.23 |
| Now, at once | 47, 37, 28 | 48, 41, 45 | 0.27, 0.25, 0.21 | 0.25, 0.24, 0.27 |
| Now, after 3 s | 28, 43, 35 | 37, 35, 42 | 0.21, 0.28, 0.23 | 0.26, 0.24, 0.26 |

A put into used memory takes from 31 to 48 ms with either build, so single ratios say little: they are now 0.63 to 1.202, and were 1.20 to 1.71. Over the six runs, the median put into new memory went from 54 ms to 36.
The node starts in 0.06 to 0.27 s and stops in 0.05 s, as before. The thread takes 0.44 s for 4.3 GB, which is about what clearing cold memory costs. For 200 GB that would be 20 s, which was not run. `bench/results/new-node.jsonl` has the runs.

## What it must not break

- **No byte changes.** It uses `MADV_POPULATE_WRITE` and `MADV_COLLAPSE`, so it needs no lock while it runs, and writers may be in the same slab.
- **A warm slab is blank.** It has memory, but no serial and no audience. No client is shown it, and no restart keeps it. Its first audience takes it as it is.
- **A slab that is lent to the heap has no memory.** If one is lent during a step, it is emptied again afterwards.
- **Other processes.** The check of `--memory` ignores them, so a node that never filled could be too large for its host and do no harm. It now stops when a tenth of the host is left. A container's own limit is not watched, since its count includes cache that would give way.
- **Tests and benchmarks start hundreds of nodes.** Theirs have `--overcommit`. The audit's do not.

## Options

| Option | |
| --- | --- |
| Making each huge page just ahead of the write | In the trial, 65 to 74 ms against 82 to 115, where filling ahead gave 38 to 44. Not built: it would help only `--overcommit`, and slabs that pass to another namespace. The few lines are in [a-new-nodes-memory.patch](a-new-nodes-memory.patch) |
| Filling before the node serves | 20 s more for each start and restart |
| A thread of idle priority | It would hold the lock of the memory map while it waits for a processor |

## What is left

- On one virtual machine whose host had to supply each page first, the thread managed 0.45 GB/s. Puts overtook it, and were 2.9 times as slow. The next run on the same machine gave 1.03.
- A slab that passes to another namespace, or comes back from the heap, is new memory again, and is not warmed.
- Kernels before 5.14 refuse the call, and the node then fills as it used to. Before 6.1 the pages are small. Neither was run.

## Descriptors

A tester, a model, found that with a secret and `ulimit -n 256`, a nearly empty node accepted no connection: each slab takes a descriptor, and all were taken at once. It now warms at most a quarter as many slabs as it may open files.
