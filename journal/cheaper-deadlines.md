# Keeping deadlines at less cost

**The problem.** [Two guards](bugs/late-when-preempted.md) keep a call on time when its thread loses the processor. The yield made a read on a busy core 2.5 to 4 times as slow in its last 200 ms.
The kernel's copier cost an overloaded pool a quarter of its reads. All figures are from a shared and busy machine. "Before" is `e734e1f`.

## The yield

*Cost* is the mean of 60 reads of 12 MB with a deadline of 190 ms, beside one busy thread on one core. With a deadline of 1 s, which has no guard, they take 8.5 to 11.8 ms: that is the roofline.
In an *onset*, four clients read with deadlines of 30 to 190 ms, and one busy thread suddenly becomes 60. Each has about 80 admitted reads.

| On a core where yields are slow, in a call's last 200 ms | Cost, ms | Onsets | Late, waiting for a copy | Late, ended by the timer thread |
| --- | --- | --- | --- | --- |
| Yield every 0.5 ms (before) | 30.9, 24.9, 25.8, 25.7 | 42 | 2 | 5 |
| Yield for a sixteenth of the time at most | 10.6, 9.2 | 20 (see below) | 40 | 1 |
| That, and the copier in the last 50 ms | 10.2, 9.1 | 14 | 19 | 0 |
| That, and the copier in all 200 ms, through sockets | 15.2, 13.8 | 14 | 0 | 7 |
| **The same through a pipe (kept)** | 12.1, 11.2 | 42 | 0 | 6 |

We expected to keep the third row. It breaks the promise as a shortage begins, so a step now has either a yield or the copier.
The late calls that are left were up to 33 ms beyond the allowed 50. The timer thread ended them, as often as before, so we take them for its own waits for a processor.
The second row's onsets were made with `ReadAsync`, whose refusals the timer thread also delivers.

**From the host's own node** the read still took 10.4 ms against 11.2 before, and 3.6 to 4.3 without a guard. A step with few places has since lost one of its copies, which was not timed.

## The copy

| µs for 47 KB | `memcpy` | Sockets | `sendfile` to a socket | `pread` of a memfd | `vmsplice` and `readv` |
| --- | --- | --- | --- | --- | --- |
| | 1.1 | 10.5 | 7.8 | 3.3 | 3.4 |

A read now lends its bytes to a pipe, followed by a mark, and one `readv` puts both in place. We left `pread` and `process_vm_readv`, because as far as we know the kernel may stop a thread at each of their pages.
Under a seccomp filter the bytes are written to the pipe. A put keeps the sockets, since no write to a pipe leaves a mark.

## The quarter of the reads was not the copy

The cheaper copy gained an overloaded pool nothing: it served 2,390 to 3,060 reads a second, against 2,690 to 3,420 before.
The profile showed the I/O threads asleep in `mincore`, which each step called to look for untouched huge pages. It takes the lock of the process's memory map, and so waits behind any thread that grows the heap.
A call of up to 256 KiB now trusts what another such call found within 300 ms. Larger buffers are often unmapped and mapped again in the same place, so they always ask.

90 nodes and 90 clients on three cores were offered 12,000 reads and 600 puts a second, in turns. These rows have the newer admission, so they serve more than the figures above.

| | Reads served a second | Late calls a second |
| --- | --- | --- |
| No yield and no copier (the roofline) | 7,499, 7,507, 7,758, 6,744 | 0, 0, 0, 0 |
| Every step asks | 5,182, 5,500, 4,987, 5,180 | 0, under 1, under 1, 3 |
| **Small calls remember (kept)** | 6,961, 7,252, 6,333, 6,655 | 0, 0, **8, 2** |

The guards' cost fell from 29% to 8%. **Some calls are still late under this load,** as up to 4 a second were before. We did not trace them, and cannot explain why the first row had none:
earlier runs with yields and no copier had 1 to 10. The load program's callbacks take one lock and free memory, on the timer thread too.

**The risk that it adds.** If a program gives a whole huge page back and makes a small read into it within 300 ms, during a shortage, that step is not put off, and the call may be late. No buffer is touched after its call either way.

**Tests.** `tests/client/kernel_hooks.cc` now holds a thread at `readv`, where it did at `recvmmsg`. The tests that use it are unchanged.
