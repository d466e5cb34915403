# Expiry

**The problem.** An object must be a miss within 2 s of its `ttl`, through repairs, takeovers, kept memory and a disk that outlives a reboot. The pool assumed nothing about the date, and the read path was not to grow.

## Whose clock

Only the last of these was built. The others lost on paper.

| Design | Why not |
| --- | --- |
| Pass on the time that is left, and count on each process's own clock | A paused receiver adds its pause at every copy, and a rebooted host has no clock that has kept counting |
| A Unix time, judged by each node's date | One of 600 hosts with a wrong date serves expired objects, or drops live ones |
| **A Unix time, judged by the date of the shard's owner** | Meta servers must agree, but only across a takeover |

The owner's heartbeat has its date, read between the node's question and the answer. The node clamps its offset for that shard into that interval, so a heartbeat that was held up changes nothing.

**A wrong guess.** I expected the interval's low end to keep anything from expiring early. Five of the first 29 seeds had an object go early, by about 45 ms in one that I followed: a clock that is 4% fast gains that between two heartbeats.
Nodes now wait 0.3 s more, which is a tenth of the longest silence before a put. So a reader with a cached placement may get the object for 0.5 s after a lookup says *miss*.

## Who checks

A timer alone is not enough: a node that wakes from a pause can serve a read before its sweep. Ending the shard's lease while a sweep is overdue would refuse reads of live objects, at every holder at once.
A read already compared the time with the earliest end of any lease, and took a slower path after that. An overdue sweep now lowers that one time, and the slower path checks the object's own expiry. An ordinary read at a node runs no new instruction.

A lookup at the owner does test one more field of its entry, so that a silent holder delays no miss. It reads the clock only for an object that has a `ttl`. Each replica's record, and each entry, grew by 8 bytes.
**`kestrel` and `storm` were not run before and after this change.**

## When all expire together

Each loss is reported to its owner. `bench/scaling/managing.py` has 100,000 objects expire in the same second, while another namespace stats and reads. Three nodes, two meta servers and the reader shared three cores of a busy machine. The two ran in turns.

| Sweeps | Until the memory is free | The reads' p99 |
| --- | --- | --- |
| 256 replicas every 5 ms (`474d979`) | 2.8, 2.7, 3.0 s | 37, 46, 23 ms |
| **128, then a heartbeat's round trip, then three times that as a rest** | 14.2, 8.6, 8.8 s | 13, 8, 8 ms |

Idle, the p99 is about 1 ms. The fixed pace would also grow with the number of nodes, until heartbeats queued behind the losses. The objects are misses meanwhile in both.
With a million, the first took 19 s at a p99 of 59 ms. The second was not measured at that size.

## Checks

Four planted bugs are each caught by a story. Seeds from 40,000,000 give two puts in five a `ttl`: 1,500 of them had 13,336 replicas expire, none early, and none was read late.

## Since then

[Only the news is paced](bugs/expired-objects-evicted-live-ones.md), and the memory is freed at once.
