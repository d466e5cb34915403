# Refusing by measured waits

**This is not in the system.** It was `bcd0a29`, and `3ec4eea` removes it, because `starved` had more late calls with it than without, and `fleet` had not been measured. [The next attempt](one-admission.md) kept the prediction.

**The problem.** The client predicted a call's wait from an estimated rate, and refused sooner when its threads lagged, and sooner still while it was refusing.
A lag of 1.6 ms started that, and refusals kept it going: `fleet` failed 20-25% of its reads, where `1b230a6` failed 1-3%. `PutMany` and views bypassed it.

**The choice.** Go only by the waits of calls that have ended. When most take over 40% of their timeouts, limit the number in flight. Each slow call then
lowers the limit a little and each prompt one raises it, around a tenth of the timeout. It is lifted once the queue stays empty, or no call has been slow for a while.

**The figure.** In `overload`, refusing while the head of the queue is old gave a goodput of 0.80, with refusals taking 99 ms at p99. The limit gave 1.01 and 14 ms.

## What we tried

`taskset -c 24-31 rangewell-bench overload --scale 0.25 --seconds 8` (10 in the last row), single runs on a machine that others were using
(`bench/results/deadlines-trials.jsonl`).

| | Goodput | Hits' p99, ms | Refusals' p99, ms | Late |
| --- | --- | --- | --- | --- |
| `1739568`, twice | 0.90, 0.92 | 58, 53 | 10, 6 | 0, 0 |
| First rule: refuse while most calls are slow and the oldest has used a fifth of the timeout | 0.80 | 99 | 99 | 31 |
| A limit set from the length that each call had found | 0.89 | 97 | 84 | 50 |
| Second rule: a limit that moves in small steps, lifted as soon as the queue is empty | 0.96 | 85 | 82 | 1 |
| The same, lifted only once the queue has stayed empty (kept) | 1.01 | 69 | 14 | 0 |

- **The head's age oscillates.** While the head is young everything is admitted, so three times the load makes waits of three times the target. Then everything
  is refused until the queue is empty, and it begins again. CoDel escapes this because senders slow down after one drop, and our callers do not.
- **One prompt call proves nothing.** Reads from the host's own node are prompt however full the link is. In a unit test they kept raising a limit that
  followed single calls, and waits reached 155 ms of 400.
- **An empty queue proves nothing either,** since refusals can empty it. We first blamed the slow refusals on the start of the run, but a run of 24 s had them too (98 ms).
- **A distant pool is slow with no queue.** The aim is never below 1.25 times the wait of a call that had none ahead, as before.

## What it gave up, and what is not known

Nothing is predicted, so an impatient read behind a long queue of patient ones is admitted, and may time out. An overload's first calls time out too.

With the second rule, `kestrel --rate 24000 --seconds 10 --warm-up 3` failed 14% of its reads, against 61% before, on a machine too slow for either.
`fleet` and the full `starved` did not finish there in the 100 s that we allowed. With the kept rule, `overload --seconds 24` on 32 cores gave a goodput of 1.00,
with hits at 43 ms and refusals at 16 ms at p99. In those runs the queue had to stay empty for 40% of the timeout. The simulator then showed patient puts being refused
long after a fault, so it is now 100 ms, which we have not benchmarked.
