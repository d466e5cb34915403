# Giving back a dead node's memory without holding up calls

**The problem.** When its host's node died, a client unmapped that memory on the thread that makes its lookups. The client is then the last
to map it, so it also has to free every page. A review saw reads from another node end half a second late.

**The choice.** Whoever lets go of a slab hands it to a thread that does nothing else (`io/background_unmap`). That thread drops the pages 2 MiB at a
time with `MADV_DONTNEED`, and only then unmaps the slab. The kernel frees the pages after that, without the process's memory lock.

**The figure.** With 4 GiB in small pages, the slowest read from the surviving node took over a second, and now takes under 4 ms.

| Three runs each, in turns, on a busy machine | Slowest read, ms | Slowest `mmap` and fault on another thread, ms | All unmapped after, s |
| --- | --- | --- | --- |
| `1739568` | 1,216, 1,047, 1,206 | 43, 31, 35 | 1.3, 1.1, 1.3 |
| A thread of its own, and one `munmap` for each slab | 30, 37, 36 | 35, 37, 41 | 1.2, 1.3, 1.3 |
| The same, in steps of 2 MiB (chosen) | 3.7, 2.6, 1.0 | 3.9, 1.4, 0.8 | 1.6, 1.5, 1.4 |

A thread alone is not enough, because `munmap` holds the memory lock while it removes a whole slab of 256 MiB. The step's size was not tuned.
In the second before the kill, the slowest of either took 0.9 to 5.1 ms.

The thread belongs to the process and not to a client, since a `Mapping` can outlive its client, and `close` must not take seconds either.

Repeat it with `PYTHONPATH=tests .venv/bin/python bench/scaling/dead_node.py`.
