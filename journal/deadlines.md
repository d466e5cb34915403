# A call ends without its I/O thread

**It has since come back, changed: see [bugs/late-calls.md](bugs/late-calls.md).** It was `bcd0a29`, and `3ec4eea` removes it, because `starved` had more late calls with it than without, and `fleet` had not been measured. It is the starting point for the next attempt.

**The problem.** At `1739568` a call's deadline was a timer on its I/O thread. It waited behind posted work and every ready socket, and stopping
a read went twice more through the same loop. `starved` had 108 to 6,656 late calls in each of four runs, and with a stuck thread no call ended at all.

**The choice.** Whatever is the caller's (buffers, `on_progress`, the answer so far) is touched only in short steps, under a permission that one timer
thread revokes at the deadline. Nobody waits for a step that is under way: the thread that ends it calls `done`. The operation is told afterwards.

**The figure.** With the client's only I/O thread blocked, all nine calls of `StuckThread.EveryKindOfCallEnds` end, over TCP, TLS and shared memory.
**It did not bring `starved` to no late calls,** and our runs had more of them than before: see below.

## Details that are easy to undo

- A call always holds the answer that it would give now. So a stat or a `PutMany` that runs out of time still reports the keys that it finished.
- The timer stays set when its call ends, so a stream of reads wakes that thread about twice per timeout, and not once per read.
- Blocking calls use the timer thread too. Having the waiting caller revoke for itself would be a second mechanism.
- Refusals and bad input are reported by the timer thread, so they no longer wait behind the work that they refuse.
- The prefix layer asks the client's cache with a stat of no timeout. That had worked only because an operation's first turn came before its timer, and
  `test_kv.py` caught it. Such a stat is now answered on the caller's thread.

## What is still late

`rangewell-bench starved --scale 0.5 --seconds 18 --warm-up 3`, single runs on 32 virtual AMD cores whose host took away much of their time, and
unevenly: between 22 and 641 core-seconds in each group of runs. So the rows cannot be ranked (`bench/results/deadlines-trials.jsonl`).

| | Late calls | Served while confined | Back to normal, s |
| --- | --- | --- | --- |
| Before, twice | 0, 2 | 0.80, 0.92 | 0.25, 0 |
| With the first rule of [admission](admission.md) | 33 | 0.87 | 0.25 |
| The same, with a time slice of 0.1 ms for the timer thread | 81 | 0.56 | 0.25 |
| With the second rule. It had 501 late calls before it was confined | 1,295 | 0.59 | 5.25 |
| The same, with the short slice | 21 | 0.92 | 0.25 |
| The same, limiting from a fifth of the timeout | 6 | 0.80 | 0.25 |
| With the kept rule, twice, on a quieter host (29 and 2 core-seconds) | 175, 12 | 0.72, 0.92 | 0.25, 0.25 |

In the three rows of the second rule we noted which thread ended each late call. It was the timer thread 958, 7 and 1 times, and an I/O thread 315, 14 and 5 times. So both
can lose their processors for over 50 ms. The old rule refused on a small lag of its threads, which kept the run queues short, and the new one does not.
The short slice (`sched_setattr`) was not kept [until later](bugs/late-when-preempted.md), since these runs do not show that it helps. It and the earlier limit are the things to try on a quiet machine.

`storm --seconds 5` served 15,910 reads a second, against 16,170 before.
