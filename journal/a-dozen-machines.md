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

## On separate machines

Twelve hosts of one core, and three servers of two, were held for about 17 minutes. Their traffic went through tunnels that use the same cores, with an MTU of 9,000. Speeds vary between runs,
and processors by up to twice between machines. Each run had a new pool, and was made once. The later changes to TLS and to puts were not in these builds.

### Power cuts, at `c87456b2`

Each node had 16 MiB of memory and 1 GB of disk. `power_cut.py` changed keys of one replica for 85 s. Three hosts lost power at 35 s, for 3 s. The other nine lost it at 55 s, for 25 s.

Each node found 60 to 92 replicas on its disk, 887 in all. Of 3,126 keys, 1,709 were read back, 633 were rightly absent, and 784 were lost. **None was revived, wrong or in error.**
The nodes' memory holds about 1,000 such objects, which would account for the lost ones, but we did not check each. Five changes timed out.

### Kestrel's load, at `8e6ac66c`

Links were capped at 100 Mbit/s, and each host read 83 times a second, for 30 s. The p50 was 5.5 ms and the **p99 34 ms**. Of 29,839 reads, 8 were refused as *busy*. The checker passed.

Earlier pools of 12 had 26 and 29 ms at this rate, on two cores. Here four hosts lost 12, 13, 22 and 48% of their processor to other tenants, so we cannot tell the build from the luck.
A host was 21 to 32% busy by its own count, with the tunnel and the load generator. A server was 10 to 14% busy.

### A minute without etcd, and then a rack

| Fault | Reads of objects that had been acknowledged | Failed | p99 |
| --- | --- | --- | --- |
| All of etcd is killed for 60 s | 23,007 | 0 | 25 ms |
| Three hosts are cut off for 25 s. Only the other nine's reads count | 13,928 | 180 timed out, and 163 missed | 250 ms |

Puts resumed within a second of etcd's start, and the checker passed. But the report counts 44,210 failures in 129,571 reads. Most are reads of keys whose puts had failed, of which nobody may say *miss* without the ledger. The rest are nearly all on the hosts that were cut off.
The nodes had no `--domain`, so both replicas of an object could be in the rack. We take that for the cause of the second row.

### The fault test: the checker failed

A host is destroyed at 20 s, another is cut off from 30 to 50 s, and the server with etcd's leader loses power at 70 s. No byte was wrong, no call was late, and `kept` held.
Of 73,335 reads, 1,536 failed, all but 73 of them during the cut. The 73 came in the four seconds after the power loss.

**The checker found 407 breaches of `replicated`:** puts that were acknowledged before two nodes had logged a replica. The destroyed host's replica log went with it, and we gave the checker an empty file in its place.
That would explain them, but it is no pass. Without any replica logs the same records pass, though any eviction then excuses any miss.

### What to do differently at 600

- Keep the doomed host's replica log. Cut that host off and end its processes at 20 s, fetch the log, and only then destroy it. To the others that is the same silence.
- Give the nodes a `--domain` for each rack.
- During an outage of etcd, report the reads of acknowledged objects apart, as the `outage` scenario does.
- Compress records before fetching them, and fetch in groups.
- Note each host's stolen time beside its figures.

The reports are `bench/results/dozen-*-8e6ac66c.json`, with the machines' addresses changed.
