# Calls ended late when processors were short

**Who found it.** A model that reviewed the code.

**How it showed.** In a review of `d553a18`, beside 48 busy threads on two cores, one read in 7 to 10 ended over 50 ms after a thread that only slept.
With [the timer thread](late-calls.md) it was still 25 of 410.

**The cause.** A call cannot end while a thread is copying into its buffers. A thread that lost its processor in mid-copy waited for a whole round of the other work.

**The fix.** In a call's last 200 ms, its thread yields between steps, every 0.5 ms at most (`transfer/step.h`). So it is seldom still running when its
time slice ends. In four runs of the same case, none of 1,822 reads was late. This makes lateness rare, and cannot rule it out: see the README's known issues.

**What else we tried.** Beginning no step in the last 50 ms left 1 of 513 late, and takes that time from every call. A copy that the kernel restarts (`rseq`) had
no late call in the review's trial. We did not use it: by reading, a thread that is inside a page fault cannot be called back, and would
crash the process if the caller had unmapped its buffer meanwhile.

**What is left.** In two runs of the audit's `starved`, 13 and 9 reads were still late, by up to about 250 ms, where its controls were far less so. The second fix, below, is for those.

**The test.** `Step.YieldsOnlyAsTheDeadlineNears`. The case itself measures time, so it is the audit's `starved`.

**The cost.** On a host with no processor to spare, a call gets less of one in its last 200 ms. [The costs of the fixes](../costs-of-the-fixes.md) has the measurements.

## The second fix

**The causes, traced.** We noted who ended each call that was over 30 ms late. In the audit's `starved` it was always an I/O thread that had been stopped in a read's step; the timer
had come within 15 ms. In `rangewell-bench starved` it was nearly always the timer thread, and mostly it had waited for a processor after waking.

**The copy.** A yield shows how long a round of the host's other work takes. If three such rounds would make the call late, a read receives into memory of its own, and a put
sends from it, and both take their checksums there. The one use of the caller's memory is a `recvmmsg` or `sendmmsg` on a pair of sockets (`io/kernel_copier`). The kernel seldom stops a thread
inside those, and stores their result before it returns. The timer thread ends the use when it sees that result, and never sooner. If the kernel refuses, and on ARM, the thread copies as before.

That alone left 7 reads late against 10: 44 of 45 stacks showed the kernel zeroing a huge page, where it does stop a thread.

**What we undid.** We then faulted those pages in first (`MADV_POPULATE_WRITE`), outside the use. That changed no byte, but could come just after the call had ended. A tester mapped a sparse file in the buffer's place,
and it gained blocks and a new time in 6 of about 31,000 reads. A late call is better than a touched buffer, so that is gone. **The figures below are from before it went,** and
[the audit's results](../../tests/audit/results/) have later ones.

**The timer thread** asks for a time slice of 0.1 ms, which from Linux 6.12 on puts it first when it wakes, and gives it no larger share. Beside 60 busy threads on one core, bare sleepers
woke over 50 ms late 18 times in 2,798 (99 ms at worst), and with the short slice never in 2,901 (8 ms). A tester found that asking killed every client under systemd's
`SystemCallFilter=~@resources`. So a process with any seccomp filter, as in most Docker containers, does without (`ShortTimeSlices.AreNotAskedForWhereThatCouldKillTheProcess`, which failed before).

| The audit's `starved`, each run | Over 50 ms later than the controls | Late, but not by 50 ms more than the controls |
| --- | --- | --- |
| Before | 8, 10 | 17, 65 |
| After | 0, 0 | 82, 66 |

In the second column the library had ended the call, and its caller's thread had no processor: in the runs after the fix, it ended none over 37 ms late.
`rangewell-bench starved --scale 0.125 --seconds 18 --warm-up 3` on four cores of a busy machine, seeds 1 to 3, had 0, 6 and 0 late calls without both changes, and none with them. Its sleeper was at most 10 ms late.

The review's case of 48 busy threads, which protects each buffer as its read ends, had none of 503 reads late.

**Not built.** A blocking caller that copies for itself would be stopped in mid-copy just as often, and would do nothing for asynchronous calls.

**What is left.** A thread that is stopped before any yield has shown a shortage, in a page fault that waits, in an `on_progress`, or while it fills in bytes that were asked for twice. A kernel that preempts system calls
(`preempt=full`) was not tried, and should gain little. A *busy* is decided on the caller's thread, so it is as late as that thread; we did not trace the one of 56 ms in the audit's `access`.

**The tests.** `ShortOfProcessors.*` stop the thread just after a copy, when the call must end, and just before one, when it must not, over TCP, TLS and shared memory. The first kind fail with the copier off.
`CallsAreEndedByAThreadThatGoesFirstWhenItWakes` checks the slice.

**The cost.** Two more copies of each byte, only in those steps, and then two descriptors and about 300 KiB for each I/O thread, and 128 KiB for each upload. Those runs of `starved` served 0.43, 0.06 and 0.61 of the reads
while confined without the changes, and 0.29, 0.36 and 0.14 with them. The machine was too noisy to rank these: before the confinement they served between 0.32 and 1.0.
`chat --scale 0.25 --seconds 25` on the same cores, twice in turns with `26227ae`, had `hit_vs_lru` of 0.59 and 0.64 against 0.43 and 0.51, and took 22 against 23 processor-seconds for each GB.

## The third fix

**The cause.** With the early faulting gone, the audit's `starved` had 12 late calls at `8c48718`, and 8 and 7 when we ran it again. In the last of those runs the library ended 12 calls over 40 ms late, and 10 of them
were waiting for the kernel's copy. The buffers there are new NumPy arrays, so we took these for the huge pages above.

**The fix.** A step that gets the kernel's copy first asks `mincore`, which touches nothing, whether it would write to 2 MiB of which no page is present. If so it measures the round again, by up to four yields.
If that could still make the call late, the step is put off (`MustPutOff`). So such a read times out on time.

**What failed.** Short time slices for the I/O threads made their yields short, which hid the shortage, and more calls were late. Going by the remembered round alone also had no late call, but
one stall would then have failed reads for many seconds.

**The figures.** These are from one or two cores of a machine with a load average of 60 to 130, so they are not the scenarios' usual conditions.

| The audit's `starved` | Over 50 ms later than the controls | Late, but not by 50 ms more than the controls |
| --- | --- | --- |
| Before: seed 20270212, on one core | 7 | 170 |
| After: the same, and then on two cores | 0, 0 | 30, 39 |
| After: seed 1, on one core | 1 | 57 |

In the two runs on one core afterwards we traced the library, and it ended no call over 42 ms late. The one violation's own process had stalled for 86 ms near its start.

`rangewell-bench starved` **still has late calls.** With `--scale 0.1 --seconds 18 --warm-up 3` on three cores, seeds 1 to 3 had 1, 2 and 0 of 90,000, and then 0, 1 and 1, by up to 105 ms. Its sleeper was at most 16 ms late, so it
does not explain them. None was waiting for a copy. In the second three runs the timer thread itself was late each time: in five of eight cases over 40 ms it had waited that long for a processor after waking, and in one it had slept in
mid-turn, presumably on a lock. Unlike the sleeper it has callbacks to run, and a fair scheduler gives it no more than its share for them. Only a higher priority would help, which needs a privilege. The full scale was not run.
One run of `chaos --scale 0.125 --seconds 30` had no late call, and neither had the review's case of 48 busy threads, which served none of its 500 reads.

**The test.** `ShortOfProcessors.AReadTouchesNoNewHugePageUntilTheShortageIsOver`. It fails without the fix, over TCP, TLS and shared memory.

**The cost.** While processors are that short, a read with little time left into untouched memory times out, though it might have finished. In the audit's `starved`, on one core, 15 reads of about 1,500 succeeded
before, and 24 and 27 of about 2,100 afterwards. Under a seccomp filter the kernel is not asked, and nothing changes.
The asking itself [was at first far too dear](page-queries-fed-a-shortage.md), and now takes about 1% of the I/O threads' time in `starved`.

**Ctrl-C or an exit during the kernel's copy** was a tester's lead. Beside ten busy processes on one core, 147 interrupted reads left no buffer touched, in a run with 4,161 such copies. Fifteen
processes that exited amid such reads all exited with 0.

## A fourth attempt, which was undone

A model made it, on two cores of a machine with a load average of 90 to 180. The audit's `starved` had no violation there, with seed 9010931 or 9011254. Nor had `slice --scale 0.02 --rate 500 --seconds 8` a late call in 3,952, which is too small to say much.

**The trace.** `rangewell-bench starved --scale 0.1 --seconds 18 --warm-up 3` had some. Of the 30 latest calls in one run, the timer thread ended 22. An I/O thread ended the other 8 outside any step, which it can do only if the timer has not come. None waited for a copy.

**The wrong guess.** That thread also ends refused calls, about 35,000 in a run, and so might have used up its share of a processor. They got a thread of their own.

| Late calls, by seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One thread | 6, 15 | 15 | 17 | 20 | 4,065 | 23 | 27 |
| Two threads | 61, 30, 0 | 0 | 1 | 49 | 5,179 | 2 | 22 |

Seeds 4 to 7 ran side by side, and during seed 5 the pools served next to nothing. The machine's noise hides any difference.
So one client was put on one core with 60 busy threads, and given about 3,000 calls to refuse each second. In three runs, the latest of about 200 timeouts was 7 ms late each time with `217af9ec`'s one thread, and 47 or 48 ms with two. The second thread was removed.

**What the timer waits for.** In one run with two threads, it ended a turn over 35 ms late 7 times. In 6 of those the kernel had kept it waiting for a processor for all of that time, up to 67 ms. It had run for at most 0.15 ms since its last turn, slept on no lock, and met no page fault.
So it had no work to be spared, and it already has the shortest time slice. The benchmark's sleeper was at most 10 ms late, but it is one thread against 60 such timers, and wakes every 2 ms.

**Waking more often.** Both that sleeper and the thread with the refusals wake often, and were more punctual. So the timer was made to wake every 2 ms in the last 60 ms before a deadline.
Beside the 60 busy threads, with no refusals, it was then at most 6 and 7 ms late, against 10 and 14. But one run of `starved` had 238 late calls with it, and served next to nothing, against 1 without. It was not kept.
