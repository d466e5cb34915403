# A rehearsal on a dozen machines

## The questions

Written before any machine was borrowed.

The question that needs 600 machines is this: **does the p99 hold at 600, given that a host's rate fell by a third from 12 machines to 192?**
Thirty-two cores cannot carry 600 capped links. That run is for later. This one prepares it, and asks what one machine cannot answer:

1. Do the scripts in `bench/machines/`, the new metadata and the new data path work between separate kernels and clocks, through every step of the large run?
   The steps are the plain load, a higher rate, the [fault test](separate-machines.md#faults-the-checker-failed-on-one-late-put), a minute without etcd, and the loss of a rack.
2. How much of its one core does a host use at Kestrel's load? On one machine all hosts share the processors, so that cannot be seen there.
3. When a node with a disk really loses power, and with it the writes that were not synced, what comes back? Does anything that was removed or replaced?

Twelve hosts of one core and three servers answer these, and compare with the earlier figures for 12 hosts.

## On one machine first

Three servers and three hosts on loopback addresses, at `e734e1f`. Every script worked, and the checker passed the merged record.

- A call's record takes 30 bytes after `xz`, and a line of a replica log 18. So 90 s on 600 hosts come to about 170 MB.
- One generator of 600 needs 740 MB and under 4 s of processor time to draw the whole workload.
- A new pool is not serving 14 s after its start, since an empty ledger may be a wiped one. So wait for `rangewell status` before choosing the load's start.
