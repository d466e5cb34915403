# Broken promises that nobody had explained

**The problem.** Three runs on a stalling machine (`fleet`, `starved` and `limp`, seed 102) reported up to 130,000 broken promises. `kestrel` on 16 hosts often
reported "shed the last replica" after its kill, and so may have three runs in `bench/results/scheduler-53f1e85.jsonl`. None had kept its record or the kinds, so any
of them could have been a real loss.

**The choice.** A run that breaks a promise keeps its record, and counts by kind. The replica logs carry a monotonic time, by which the checker goes. Sheds and
repairs are judged only up to the moment at which the first log was read.

**The figure.** With the wall clock stepped back by 2 s under it, a small `fleet` on `1739568` broke `replicated` 2,055 times, and with the new logs never. The two
"last replicas" that we reproduced each had another replica, which was missing only from the checker's copy of the logs.

## The flood

`fleet --scale 0.04 --seconds 25 --seed 102` on `1739568` has 5,450 puts in its set-up and 3,006 after it. Each disturbance came 8 s into the run, unless it says otherwise.

| Disturbance | Broken |
| --- | --- |
| None | Nothing |
| The wall clock steps by -2 s, through libfaketime | `replicated` 2,055 (in a small `limp`, 841) |
| It steps by +5 ms or +2 s, in a doctored record | `replicated` 2,220 |
| By +30 s, likewise | `replicated` 2,220, and `kept` 29 ("shed the last replica") |
| By +2 s between the set-up and the run, likewise | `replicated` 5,450 |
| Every process is stopped for 5 s, or 15 s | `on_time` 2, and 5 |
| Every server is stopped for 15 s | Nothing |
| Only the nodes are stopped for 15 s | `kept` 755, and nothing once the record lists the pauses |

A step makes every put on its far side look "acknowledged before enough nodes had logged a replica". The full `fleet` has 25 times as many puts in its set-up, about 136,000,
and 2,500 a second after it, so one step is enough for 130,000. A virtual machine that was frozen commonly has its wall clock stepped when it resumes. No stall gave a flood, and the misses
after the nodes' pause are those that promise 6 allows. No run returned a wrong byte. So a step is the only cause that we found, and it is no loss. The three runs themselves
can no longer be examined.

Forward steps were doctored because libfaketime does not move the kernel's stamps on packets, so a node would take every request for too old to serve.

```sh
echo +0 > offset    # and, during the run: echo -2 > offset
LD_PRELOAD=libfaketimeMT.so.1 FAKETIME_TIMESTAMP_FILE=offset FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 \
  FAKETIME_FORCE_MONOTONIC_FIX=0 rangewell-bench fleet --scale 0.04 --seconds 25 --seed 102
```

Another machine's monotonic clock means nothing here, so its log is set against Unix time once, at the run's first line. Having the node derive Unix time from its start would have
been simpler, but a node that was started before its machine's clock was set would then be wrong for good.

## The last replicas

```sh
rangewell-bench kestrel --hosts 16 --rate 3200 --seconds 20 --node-bytes 500000000 --record RECORD --logs LOGS
```

Two runs of three on `1739568` reported one each, at 26.9 s and 27.0 s. The load ends at 25 s. The benchmark then read the sixteen logs one after another, which took 0.2 s, while the
killed node's replicas were still being rebuilt. In both runs node 1's log was read just before it published a repair (26.836 s and 26.976 s), and the other node's after it had shed what was by then a
lawful spare (26.891 s and 26.998 s). The copies in `LOGS`, which are made a moment later, have the missing lines. With the new checker, none of six runs reported a last replica.

The three runs of `53f1e85` are this command, one with `--clients-per-host 8`, and they broke 4, 2 and 1 promises. They had no miss, no wrong byte and no late call, and two had no failed
read, which rules out every broken promise that a read can show. The logs were read in the same way then. So they fit this cause, but nothing is left to prove it with.
