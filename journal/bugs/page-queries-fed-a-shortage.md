# The check for untouched huge pages made a shortage of processors worse

**How it showed.** Between `7113815` and `cea1213`, `rangewell-bench starved` had 1,536, 22 and 51 late calls where it had had 38, 15 and 17. It served under half as many reads while confined, at twice the processor time for each GB.

**The cause.** [`209ce1e`](late-when-preempted.md#the-third-fix) has a step ask `mincore` about the huge pages that it will write to, and skipped only a page that it had *just* asked about. But a read of many ranges goes back and
forth between the caller's buffer and its own residues. So a read of 80 ranges asked 189 times over TCP, and 509 times over shared memory. In one profile that was 9% of the I/O threads' time, and about three times what the kernel's copies took.
It is done only when processors are short, so it deepened the shortage that set it off.

**The fix.** A step asks about each huge page once (`io/huge_pages`).

**The test.** `ShortOfProcessors.AStepAsksAboutEachHugePageOnceHoweverManyRangesItHas` failed before, over TCP, TLS and shared memory.

**The figures.** `starved --scale 0.1 --seconds 18 --warm-up 3`, seeds 1 to 3, in turns on three cores of a busy machine. That load is too much for three cores even before the confinement.

| Commit | Late calls | The sleeper's worst, in ms | `goodput_share_before` | CPU seconds per GB |
| --- | --- | --- | --- | --- |
| The parent of `209ce1e` | 0, 0, 0 | 9, 11, 9 | 0.43, 0.51, 0.38 | 32, 23, 39 |
| `209ce1e` | 465, 184, 12 | 13, 16, 18 | 0.24, 0.21, 0.13 | 39, 42, 53 |

With the fix, the same profile had 1% of the I/O threads' time in `mincore`. Three later runs in turns, as above, had 9, 24 and 7 late calls with it, 174, 0 and 87 at `8127484` without it, and 2, 2 and 99 at `7113815`.
Other work, compilers above all, shared those cores, so single runs say little.

**What is left.** The fix does not bring back the throughput of `7113815`. These are seeds 1 to 6 at `--scale 0.125` on four cores, in turns. The fix's first run was confined to two cores, and the others to three.

| Commit | Late calls | `goodput_share` | CPU seconds per GB |
| --- | --- | --- | --- |
| `7113815` | 0, 0, 0, 0, 0, 2 | 0.42, 0.43, 0.30, 0.29, 0.28, 0.30 | 18, 15, 20, 18, 21, 23 |
| `8127484` with the fix | 10, 0, 9, 1, 0, 2 | 0.01, 0.23, 0.03, 0.12, 0.17, 0.22 | 24, 24, 46, 27, 25, 26 |

We did not find the rest. Three runs with the check taken out altogether had 33, 20 and 24 CPU seconds per GB, and two that also lacked [the rule against abandoned chunks](abandoned-chunks-filled-the-link.md) had 14 and 28.
The meta servers now take about 0.46 of a core here, against 0.43. It needs a quiet machine.

**The cost.** None.
