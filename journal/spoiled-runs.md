# Telling a bad run from a bad machine

**The problem.** One of three seeds of a comparison had to be left out because its machine stalled, and nothing in its report
said so. A step of the wall clock had earlier passed for a broken promise ([unexplained-broken-promises.md](unexplained-broken-promises.md)).

**The choice.** Every command starts a process with one real-time thread on each core. A thread that wakes over 50 ms late notes
a stall. The process also compares the wall clock with the monotonic one, and the report's own figures of lag give the third kind of warning.

**The figure.** 50 ms is how far past its deadline a call may return, so a shorter stall cannot make one late by itself. With a
load average near 30 on 32 cores, five short scenarios reported no stall, while two that were overloaded reported the benchmark's lag.

## Why so

- **Real-time threads,** because `starved` and `fleet` leave ordinary ones waiting on purpose. They outrank the delay line,
  whose threads are real-time too and may not sleep for a long time.
- **One for each core,** because a hypervisor can take away a single processor.
- **A process,** because the benchmark forks its clients and so must have no threads at first.
- The limits on lag (5 ms at the 99th percentile, and 5% of a reader's time) are judgements. No other values were tried.

## What failed

The first version hung a test. `check` can end before the watching process has asked to die with its parent, and the sandbox then
waits for that process for ever. It now looks whether its parent is still there.

No real stall of a hypervisor or step of the clock has been seen with it. The tests stop all its processes, and give it a clock that steps:

```sh
build/bin/bench_tests --gtest_filter='Warnings.*' && .venv/bin/python -m pytest tests/bench -k stall
```
