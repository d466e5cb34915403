# Overload

## The problem

Offered three times what it could serve, with 100 ms deadlines, the baseline delivered 17% of its best rate. It
moved 3.3 bytes for each useful one, and 97% of the calls returned late. Every read started, got part of the way
and timed out, which closed its connection and made the next read open one.

I expected the queue to be at the node. On loopback it is mostly at the client, since lending makes sending cheap
and the reader does the copying. So both ends refuse: a node from the time its link owes to others, and a client
from its own reads in flight (`client/admission.h`).

## What was tried at the client

Runs of 4-6 s on a noisy Intel machine, so only the large steps mean anything.

| Rule | Goodput ratio | Busy p99 |
| --- | --- | --- |
| Predict the wait from the waits of finished reads; refuse above a third of the timeout | 0.38 | 9 ms |
| The same with a budget for retries | 0.65 | 14 ms |
| Predict it from bytes in flight over bytes finished per second | 0.77 | 6 ms |
| The same, refusing above an eighth of the timeout | 1.01 | 4 ms |

The first rule let in about twice what could finish. My reading is that while a queue grows, the reads that
finish are the lucky ones, so it looks short until the timeouts come. A rate has no such bias.

A short queue serves more than a long one, but refusing a read that needs an eighth of its time is wrong unless
there really is an overload. So the first refusal needs half the timeout, and while refusals go on the limit is a
tenth. Nothing is refused with fewer than 32 reads in flight, where a long wait means a slow node.

Three smaller changes went with it. A retry after silence is paid for from a budget; without one, each admitted
read made about two requests. A listener accepts all waiting connections in one turn. A busy client with more
than four threads keeps the first for lookups and refusals.

## Where it stands

For 60 s on 32 AMD EPYC cores: goodput 0.97, hits' p99 37 ms, 2 timeouts in 3.9 million reads, flat memory.
Refusals took 27 ms at p99, against a target of 10. The decision is immediate, but it is reported on a library
thread, and about a hundred threads share 20 saturated cores. That is the likely cause, and I did not confirm it.
The threads that offer the load run on the checker's cores, though their CPU time is counted.

**Overload of links was not solved by this.** With 16 nodes at 100 Mbit/s, 160 clients, uniform reads of 60 KB and 100 ms
deadlines, for 8 s:

| Offered reads/s | Hits/s | Late |
| --- | --- | --- |
| 2,500 | 2,496 | 0 |
| 3,300 | 2,586 | 0 |
| 10,000 | 1,689 (baseline 1,254) | 573 (baseline 4) |

No client has enough reads in flight to refuse any, and the node's rule, half the time left, sheds too little.
The host was stealing processor time
during this run, which may or may not explain the late reads.

The short queue that worked at the client then worked at the node: for 20 ms after a refusal it allows a tenth of the time
left, not half. And a client that has been told busy stops splitting and diverting reads, since a read that needs two nodes to
agree wastes the first one's bytes. Old and new ran side by side, once, on a machine that was far too busy:

| Offered reads/s | Hits/s, old → new | Timeouts | Busy | Bytes moved per useful byte |
| --- | --- | --- | --- | --- |
| 2,800 | 2,749 → 2,718 | 318 → 147 | 63 → 498 | 1.07 → 1.06 |
| 10,000 | 1,852 → 3,718 | 49,918 → 28 | 12,597 → 50,227 | 2.25 → 1.06 |

Just at the limit it refuses about 1% of reads that might have made it. Lateness was not looked at in these runs.
