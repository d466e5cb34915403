# Restarting a meta server without stalling puts

**The problem.** Puts had a p99 of 1.7 s while nodes and meta servers restarted one by one. A meta server that is stopped
cleanly already handed its shards over, so we wanted to know how much of that was its fault.

**The choice.** The old owner finishes the changes that it has begun before it lets a shard go, it waits until the heir has its nodes, and
the heir and the clients hear of the new map at once instead of at their next poll.

**The figure.** While meta servers restart, the p99 of puts fell from 200-260 ms to 14-16 ms, and the slowest put from 505-550 ms to 58-75 ms.

## Whose fault it was

Six nodes, three meta servers and etcd, on loopback, with 500 puts a second of 200 KB. A server is restarted about every 2 s. The two builds
took turns on a quiet machine. No put failed.

| Restarting | p99 before, ms | p99 after | Slowest before | Slowest after |
| --- | --- | --- | --- | --- |
| Meta servers, with SIGTERM | 263, 237, 202 | 15, 14, 16 | 536, 551, 506 | 73, 58, 75 |
| Nodes, with SIGTERM and no drain | 17, 19, 19 | 15, 16, 15 | 34, 24, 27 | 25, 21, 23 |

"Before" is `1b230a6`. "After" also has the other work of that day, which took 2 to 4 ms off every put. With objects of 20 MB, two meta servers and
SQLite, on a busy machine, the p99 went from 697 and 550 ms to 291 and 236, where the median put takes about 100.

We did not reproduce 1.7 s with clean stops: on a busy machine the old build's p99 reached 0.55 s, and its slowest put 1.0 s. We did get it by *killing* the meta
servers, which gives a p99 of 1.6 to 2.2 s in both builds. That is the 2 s for which the others must see no beat before they may take over, and it
is unchanged.

## Where the time went

A story in the simulator (`tests/sim/stories/handovers.cc`) puts a key every 2 ms while a server leaves and then joins again. These are its slowest puts, over eight seeds.

| | Leaving, ms | Joining, ms |
| --- | --- | --- |
| Before | 271-326 | 140-504 |
| With the three changes to the servers | 63-152 | 79-125 |
| And the client fetching a later map at once | 14-55 | 21-65 |

- **The heir learned of its shards from its next poll of the ledger,** up to 250 ms later. Its standby connection to the old owner is always waiting for an
  answer, and an answer shows the version of the map, so the old owner now answers as soon as the map changes.
- **Commits in flight were never answered,** because the shard that held their callbacks was destroyed. Their clients found out by asking, 500 ms later.
  A shard now *closes* first: it refuses new changes, and waits up to 250 ms for those under way.
- **A server that had just started could be given shards before the nodes had dialed it.** It now says how many nodes it has, and the owner waits up to 2 s for as many as its own.
- **A client fetched the map at most every 50 ms,** and had often just used its turn on a map that was still the old one.

What is left is about ten calls to the ledger, one after another. A put whose commit arrives in that time sends its bytes again under a new
version, because a version gets only one commit attempt. Passing the commit on to the heir would avoid that; we did not build it.

## Found on the way

These changes moved the simulator's dice, which showed three older faults.

- A story's flood of reads sent 2,598 requests to two silent nodes, against a limit of 2,592. Each request that timed out made room for another as hopeless. A
  node now stays jammed until it answers.
- One seed in 50,000 lost an object in a drain. Its other replicas had been evicted while the last holder was cut off, so the owner wanted none, and the
  drain dropped that replica without copying it. A replica that turns up is now always wanted.
- About one seed in 1,000 had a put refused by a pool that called itself serving, because one server's records were still stalled. Such a server no longer counts as serving.

```
PYTHONPATH=tests .venv/bin/python bench/scaling/rolling_restart.py --seconds 6.5 metas nodes
```

The runs are in `bench/results/rolling-restart.jsonl`.
