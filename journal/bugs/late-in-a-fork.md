# Calls ended late while their process forked

**How it showed.** A tester saw reads 256 ms late while a process of 8 GiB forked, and suspected the gate at which the library's threads wait for a fork.

**The causes.** There are two. A fork first waits, for up to 2 s, until every I/O thread is between turns, and all that time the timer thread was shut out too. So one slow
callback and a fork made every call late. Then the kernel copies the page tables.

**The fix, of the first.** The timer thread has a gate of its own, which closes last. `StuckThread.CallsEndWhileAForkWaitsForIt` failed before. It costs nothing.

**The second cannot be fixed in a library.** Until the fork ends, a thread that writes to memory which has already been copied waits, and libc holds all of `malloc`'s locks.
We forked a program of 8 GiB with no Rangewell in it. The fork took 407 ms.

| A thread that sleeps for 2 ms at a time, and | Was late by |
| --- | --- |
| does nothing else | 18 ms |
| does nothing else, but was started after the memory was mapped | 407 ms |
| adds one to a global | 405 ms |
| calls `malloc` and `free` | 405 ms |

The tester's control was of the first kind: its stack happens to be copied last. A call cannot return without writing to its caller's stack, and Python can do nothing without
writing to its heap. `posix_spawn` and `vfork` copy no page tables.
