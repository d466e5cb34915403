# Six hundred machines

[The latest runs](#the-test-again-with-four-cores-for-each-meta-server) are at the end.

## The question

Written before any machine was borrowed.

**Does the p99 hold at 600 hosts, given that a host's rate fell by a third from 12 machines to 192?** Thirty-two cores cannot carry 600 capped links,
and the model in virtual time has free processors and no kernel. No smaller pool answers it, since the doubt is about size itself.
The same machines then repeat the [fault test that failed on 192](separate-machines.md#faults-the-checker-failed-on-one-late-put), and lose etcd and a rack.

These rules for the list of faults were also fixed beforehand:

- A host is cut off from the first echo of the long series that a server did not answer. It is healed when the last of its links to the servers answers again.
- A machine that loses power is killed at the last line that it logged.

## The answer

**We could have 487 hosts, not 600, and on them the p99 did not hold.**

| Target | Measured | |
| --- | --- | --- |
| 600 hosts | No cluster of over 500 machines was offered | **not shown** |
| At 83 reads/s a host, a p99 of at most 50 ms and under 0.1% failures | 61 ms and 0.26%. With all nodes started in one instant, 96 ms and 0.11% | **missed** |
| 50 ms at 1.5 times that rate | At about 0.85 times: 70 reads/s gave 48 ms | **missed** |
| The checker passes the fault test | It failed twice, on 1 and 3 late reads in 4 million calls | **missed** |
| No wrong byte, and no miss that the guarantees forbid | None, in 27 million calls | met |

The fault test also found [a stalled takeover](bugs/takeover-read-all-logs.md).

## Conditions

- The build was `cf6c2b8b`. The machines were virtual, with AMD EPYC processors, and were held for 33 minutes, of which 6 were their start.
- Each host had one core, a link capped at 100 Mbit/s, a node (`--memory 100000000 --threads 1 --replica-log`) and a share of the load. The MTU was 9,000, and an idle round trip about 2 ms.
- There were 13 meta servers, which is the [sizing](../docs/scaling.md) of 16 for 600. Ten had two cores, and three had four and an etcd member.
- Traffic went through tunnels that use the same cores. Speeds vary between runs, and processors by up to twice between machines.
- Each host sent 15 UDP echoes a second with `watch.py`, where earlier attempts sent ten. That also kept its tunnels from going idle.
- Each run had a new pool, filled over 20 s, seed 1 and 10 s of warm-up. Records were merged with `--skew-ms 50` and all 487 replica logs.

The reports are `bench/results/487-hosts-NAME-cf6c2b8b.json`, with the addresses changed. Their `machines` field has each host's steal. Their seconds count from the end of the warm-up, and those on this page from its start.

On loopback beforehand, a merge of 5 million calls took 54 s. That trial also showed that `start.sh` could lose its first meta server, whose `init` raced with the others.

## Every run, in order

| Run | `NAME` | Reads/s a host | Seconds | p50, p99 (ms) | Failed reads | Steal: median, most | The checker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `together` | 83 | 60 | 14, 96 | 0.11% | 2%, 44% | **Failed:** 18 `replicated` |
| 2 | `rate-103` | 103, or 50,000 in all | 60 | 23, 250 | 1.4% | 4%, 49% | **Failed:** 81 `replicated`, 1 late |
| 3 | `plain` | 83 | 60 | 14, 61 | 0.26% | 2%, 59% | **Failed:** 6 late |
| 4 | `faults` | 83 | 80 | 16, 250 | 4.6% | 2%, 55% | **Failed:** 1 late |
| 5 | `outage` | 83 | 145 | 21, 250 | 28% | 2%, 46% | **Failed:** 2 late |
| 6 | `rate-70` | 70 | 60 | 12, 48 | 0.06% | 2%, 54% | Passed |
| 7 | `faults-fixed` | 83 | 80 | 18, 250 | 5.4% | 2%, 45% | **Failed:** 3 late |

A read's deadline is 250 ms. Puts were a twentieth of the reads. We changed two things after run 2, and did not repeat its rate.

**We set the clocks.** They were up to 110 ms apart, where the checker allows 50. We traced three of the breaches of `replicated`, and in each the second holder's clock was 62 to 70 ms ahead of the writer's.
Once set, the clocks were within 9 ms of one server's, and that promise held in every run.

**We started the nodes over 10 s,** and not in one instant. Nodes that start together go on sending their heartbeats together. In run 1 the p99 rose from about 50 to 70 ms at the same tenth of each second.
It also rose to about 170 ms once in every 10 s, and we did not find what has that period. Both patterns were gone in run 3. A random phase for each node's heartbeat should do the same for a real pool, but was not tried.

The p99 of each second, in ms:

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
run 1          59  57  56  69 188 106  79  60  62  66  62  57  55  72 157  73  63  52  50  56
run 3          64  67  63  66  61  61  61  56  59  60  62  59  53  54  56  49  52  60  51  51

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
run 1          63  55  52  62 159  84  78  53  67  58  57  53  60  65 145  61  61  52  53  56
run 3          54  56  58  66  62  55  55  58 115  63  66  71  58  58  59  72  58  63  62  64

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
run 1          56  53  56  62 158  80  77  56  54  53  52  51  54  59 142  55  50  50  55  53
run 3          67  64  62  61  65  62  71  56  55  66  70  62  54  66  57  63  60  63  63  58
```

## What limits the p99

The machines were short of processor time, and most of it was not spent in Rangewell's processes. This is run 3, as each machine counted it, with the median of each role:

| | Cores | Busy | Steal | Rangewell's share of one core | Resident memory |
| --- | --- | --- | --- | --- | --- |
| A host | 1 | 43% | 2% | Node 3%, client 4% | Node 125 MB |
| A meta server's machine | 2 | 61% | 8% | 29% | 51 MB |
| One that also has etcd | 4 | 42% | 8% | Meta server 32%, etcd 26% | 51 and 77 MB |

Measured from outside, with the hypervisor's work, the median machine used 72% of its processor and 31% of its memory. That is a host, whose 4 GiB also hold the generator.
**The five busiest were all two-core meta servers' machines, at 99 to 100%.** The outside figures name only the median and the five busiest, so we have none for etcd's machines, nor for the servers' memory. Runs 1 and 7 looked the same.

Failures came from the few hosts that other tenants starved, and nearly all were refusals as *busy*:

| A host's steal in run 3 | Hosts | p99 (ms) | Failed reads |
| --- | --- | --- | --- |
| Under 2% | 179 | 47 | 20 |
| 2 to 4% | 175 | 51 | 154 |
| 5 to 9% | 76 | 54 | 326 |
| 10 to 19% | 33 | 66 | 449 |
| 20% or more | 24 | 250 | 5,262 |

A bare echo between hosts had a p99 of 26 ms. So the limit for 50 ms, which was 105 reads/s on 192 hosts, is here between 70 and 83, and **we cannot say how much of that fall is the pool's size.**
The build, the servers' machines and the neighbours all differ. Two cores were too few for a meta server behind these tunnels, and the next attempt should give it four.

## The fault test

It differed from [the test on 192](separate-machines.md#faults-the-checker-failed-on-one-late-put) in three ways. Its limits, seed and load for each host were the same.

- **No machine was destroyed.** The doomed host had all its packets dropped, and then lost power. We fetched its replica log after the run, since the checker needs it. Its share of the record was lost, as before.
- The server that lost power had a thirteenth of the shards, and not a third.
- A fault took up to 9 s to carry out, so **we missed the planned times:**

| | Planned | Run 4 | Run 7 |
| --- | --- | --- | --- |
| A host falls silent, and loses power | 20 s | After 19.6, and 24.1 | 17.7, and 22.9 |
| 49 hosts are cut off | 30 to 50 s | 38.8 to 58.4 | 27.3 to 51.0 |
| A meta server and etcd's leader lose power | 70 s | 74.5 | 70.1 |

In run 4 the takeover stalled, and 2,325 puts timed out after the power loss.

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
all hosts      57  64  57  66  63  53  53  54  53  57  57  78  92  55  52  52 107 102  56  52
never cut      58  67  58  64  64  54  53  54  54  57  58  80  97  55  52  53 107 103  57  53

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
all hosts      52  48  53  57  54  58  74 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut      52  49  53  56  54  58  66 104 129 250 250 250 250 250 250 142 141 131 105 161

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
all hosts     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 191
never cut     250 154 127  92  67  58  58  58 209 250 250 250 250 250 250 250 250 250 250 219

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
all hosts     119 105 105  92 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut     133 118 112 101 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
```

Run 7's meta servers had both parts of [the fix](bugs/takeover-read-all-logs.md). About ten puts then timed out after the power loss. **Reads gained nothing.**

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
all hosts      85  64  65  60  73  80  67  55  58  70 134 109 250 250 250 250 104 250 250 250
never cut      85  62  64  59  72  79  66  55  56  69 133 106 250 250 250 250  99 114 128 183

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
all hosts     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut     250 250 174 250 129 114 147 123 175 141 152 121 108 109 127 107 102 107 105  88

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
all hosts     250 250 250 250 250 250 250 250 250 250 250 234 173 138 123 168 165 139 119 250
never cut     140 250 250 250 250 250 250 250 250 250 250 218 172 144 141 176 174 151 126 250

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
all hosts     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
```

These are the failures among reads of acknowledged objects, on hosts that were never cut off:

| | Before the cut | During it | The 5 s after the heal | From the power loss to the end |
| --- | --- | --- | --- | --- |
| Run 4 | 0.23% | 0.9% | 10% | 1.5% |
| Run 7 | 0.25% | 0.5% | 12% | 2.1% |

Two things here are worse than on 192 hosts, and are still open. We take the saturated meta servers for the cause of both, but did not show it.

- **The heal costs more than the cut.** Up to 21% of a second's reads failed when the 49 nodes returned.
- **The p99 had not recovered 20 s after the power loss.** In run 7 a second server's renewals came late, so it handed its shards over at 78 s, and took them back at 81 s.

### The late reads

All 13 late calls of the seven runs were reads, and ended 52 to 105 ms past their deadlines. On each of their hosts, a thread that only sleeps was at some time later than that.
Ten were on hosts with 25 to 59% steal. For the other three, and for all of run 7, the benchmark's watcher saw the whole machine stall at that very moment, for 60 to 120 ms.

So they fit the [known issue](../docs/known-issues.md#calls-that-end-more-than-50-ms-late) of a process that gets no processor, and one run without faults had six. That is an explanation, and the runs remain failures. We had no fix for it, so we made no third fault run.

## A minute without etcd, and then a rack

This was the `outage` workload, with a `--domain` for every 40 hosts. All of etcd was killed from 20 to 80 s. At 122 s, a rack of 40 hosts fell silent and lost power for good. Its generators went with it, so the figures are those of the other 447 hosts.

| Fault | Reads of acknowledged objects | Missed | Failed |
| --- | --- | --- | --- |
| No etcd | 745,836 | 0 | 0.46% |
| No rack | 1,130,882 | 0 | 0.43% |

Puts were refused without etcd, and the workload soon asks for their keys, of which nobody may then say *miss*. Those reads are nearly all of the 1.5 million failures. From 61 s the workload asked for no acknowledged object,
so **this run shows such reads for only the outage's first 40 s.** Their p99 reached the deadline from 50 s on, probably behind the lookups of all the others.

Puts began to succeed within a second of etcd's start, and the p99 was back after 14 s. After the rack's loss, eight seconds had a p99 of over 100 ms.

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
all reads      61  57  56  77  71  56  55  49  53  57  53  51  57 250 250 250 250 250 250 250
acknowledged   60  57  56  77  71  55  55  49  53  57  52  51  52  81  71  74  82  76  72  90

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
all reads     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
acknowledged   84 101 125 110  95  88  98 111 109  92  81  98 105  98 103  99 142 114 109 168

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
all reads     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
acknowledged  250 250 250 250 250 250 250 250 250 250 250   -   -   -   -   -   -   -   -   -

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
all reads     250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
acknowledged    -   -   -   -   -   -   -   -   -   -   - 250 250 250 250 213 250 226 250 132

second         90  91  92  93  94  95  96  97  98  99 100 101 102 103 104 105 106 107 108 109
all reads     101 114 250  91  46  48  51  43  56  45  43  49  51  45  45  60  53  47  51  84
acknowledged   98  92 250  90  44  47  51  43  54  44  42  49  50  44  44  60  52  47  51  83

second        110 111 112 113 114 115 116 117 118 119 120 121 122 123 124 125 126 127 128 129
all reads      54  56  60  49  52  47  55  53  55  52  58  64  79  87 119 250 250 192 137  93
acknowledged   52  55  59  48  52  47  54  53  55  52  57  63  73  81 114 250 250 189 132  89

second        130 131 132 133 134 135 136 137 138 139 140 141 142 143 144 145 146 147 148 149
all reads      82  76  74 116 123 110  71  64  62  65  70  60  59  71  68  63  63  62  62  59
acknowledged   80  74  71 113 121 109  71  62  61  64  68  59  58  69  66  62  61  61  62  59

second        150 151 152 153 154
all reads      57  50  57  56  49
acknowledged   56  49  56  56  49
```

## The fault test on one machine

The test on separate machines stays failed. `bench/machines/faults_on_one.sh` has its planned faults and times, its seed, limits and load for each host, with a network namespace for each machine. The machines share 32 cores, there are three meta servers, and links have no delay.

| Hosts | Build | Outcome |
| --- | --- | --- |
| 10, on three busy cores | `3799917c` | The checker passed |
| 110 | `0f9f62a7` | **No result.** Every generator's set-up ran past the start, which was 40 s ahead. I guessed that making the workload took too long, and allowed more time. But with 80 that took 2 s, so the cause is not known |
| 80, which used half of the cores | `0f9f62a7` | The checker passed: no wrong byte, forbidden miss or late call in 526,291 reads and 26,504 puts |

With 80, no read failed before the cut. Reads failed during it and for 3 s after it, 4,334 of 18,101 in the whole run on hosts that were never cut off. In the 4 s after the servers' power loss, 302 failed, which was not traced. None did afterwards.
So the 20 s of failures on 487 hosts did not show here. The report is `bench/results/80-hosts-on-one-machine-0f9f62a7.json`, with only the first three of its warnings of a stalled machine.

## The test again, with four cores for each meta server

### The second question

Written before any machine was borrowed.

**Does the p99 stay within 50 ms, through this test's faults, when each host has its own link and processor?** Since the runs above, [takeovers](cheap-takeovers.md) and heals have become far cheaper on one machine.
But 32 cores carry only 80 capped hosts, or 600 uncapped ones at half the rate, and their links have no delay. So only more machines can say whether the failures above are gone.

This plan was fixed beforehand too:

- No machine is borrowed unless `heal` and `fleet --rate 25000` pass on one.
- The first cluster is the smallest on which this test failed: [192 hosts and three servers](separate-machines.md#faults-the-checker-failed-on-one-late-put). The second has 600 hosts, or as many as can be had. Each meta server has four cores.
- Each cluster makes one run without faults and one with them. The faults, their planned times, the seed, the limits and each host's load are as before. A run is repeated only if its load never began, and is then reported too.
- The answer is yes if the checker passes, and every second's p99 is within 50 ms on the hosts that were never cut off. Steal and a bare echo's p99 go beside each figure, and excuse nothing.
- Each machine inflicts its part of a fault by its own clock, since faults that were sent as commands came up to 9 s late. The checker gets the times that the machines noted.

### The second answer

**No. The p99 was over 50 ms in all four runs, with and without faults, and the checker failed all four on late calls.** No byte was wrong, and no miss broke the guarantees, in 9 million reads.
600 hosts were again refused, since no cluster of over 500 machines was offered. `heal` and `fleet --rate 25000` had passed three times each on one machine, at `97b29f29`.

| | 192 hosts | 192, with faults | 487 hosts | 487, with faults |
| --- | --- | --- | --- | --- |
| Build | `97b29f29` | `97b29f29` | `5df2003c` | `5df2003c` |
| **Steal, %:** the median host, the worst | 3.6, 54 | 3.9, 49 | 6.7, 61 | 7.5, 66 |
| The same of the servers' machines | 7.1, 7.4 | 3.1, 14 | 8.1, 25 | 11, 44 |
| **A bare echo:** p50, p99 (ms) | 5.0, 36 | 5.4, 38 | 6.3, 51 | 6.6, 53 |
| Reads | 1,280,473 | 1,273,596 | 3,247,802 | 3,241,225 |
| Their p50 (ms) | 11 | 13 | 15 | 17 |
| **Their p99 on hosts never cut off (ms)** | **61** | **79** | **250** | **250** |
| Seconds in which that was over 50 ms, of 80 | 52 | 69 | 80 | 80 |
| The p99 on those with under 2% steal, and how many they were | 46, 55 | 56, 39 | 66, 46 | 76, 31 |
| Failed reads on hosts never cut off | 0.21% | 0.41% | 1.3% | 1.5% |
| On all hosts | 0.21% | 2.7% | 1.3% | 4.0% |
| Failed puts | 31 | 1,738 | 1,442 | 6,093 |
| **The checker** | **Failed:** 3 late | **Failed:** 11 late | **Failed:** 136 late | **Failed:** 107 late |

A failed read counts as 250 ms, so the p99 is 250 wherever 1% fail. The reports are `bench/results/HOSTS-hosts-plain-COMMIT.json` and `HOSTS-hosts-faults-COMMIT.json`, with the addresses changed and only three of the warnings of a stalled machine.

**These figures are worse than the earlier ones, and so were the machines.** On 192 hosts an older build had about 35 ms without faults. On 487, `cf6c2b8b` had 61 ms and 0.26%, with 2% steal and an echo's p99 of 26 ms. Now an echo alone is over the target there.
We did not run an old build on these machines, so **nothing here shows that the new build is no slower.**

### How it was run

The hosts were as before: AMD EPYC, one core, 100 Mbit/s, an MTU of 9,000, and tunnels on the same core. Speeds vary between runs, and processors by up to twice between machines. The 192 had three servers and the 487 had 13, each with four cores.
The two clusters were held for 13 and 16 minutes with their start, which was 189 core-hours. Each run was made once, by `bench/machines/one_of_many.py`. Clocks were set before each, and were within 9 ms at its end.

By the victims' notes, every fault came within 60 ms of its planned time. Their means differ from the earlier runs':

- Each machine's own firewall dropped the packets. The cut hosts could still reach each other, and the tunnels went on carrying what was dropped.
- A loss of power was SIGKILL behind that firewall. The doomed host stayed silent. The server's connections were forgotten and it was then reachable, so its peers got resets, as before.
- The doomed host and the cut ones have other numbers than in the runs above: those of `faults_on_one.sh`.

**The first rehearsal, on network namespaces, stored nothing, and the checker passed it.** A node's failure domain is now its kernel by default, so the namespaces were one domain and every put failed, which breaks no promise. `faults_on_one.sh` started its nodes in the same way.
`start.sh` now gives each address a domain, and the script fails if the pool was not filled. The run on 80 hosts above is older, and did store its objects.

### What the faults cost

These are the failures among reads of acknowledged objects, on hosts that were never cut off. The first two rows are from [above](#the-fault-test).

| | Before the cut | During it | The 5 s after the heal | From the power loss to the end |
| --- | --- | --- | --- | --- |
| 487 hosts, run 4 | 0.23% | 0.9% | 10% | 1.5% |
| Run 7 | 0.25% | 0.5% | 12% | 2.1% |
| 487 hosts now | 2.1% | 1.6% | **1.0%** | 1.1% |
| The same seconds without faults | 1.5% | 1.0% | 0.9% | 1.5% |
| 192 hosts now | 0.29% | 0.65% | 0.17% | 0.33% |
| The same seconds without faults | 0.36% | 0.17% | 0.21% | 0.09% |

**The two failures that were left open did not show again.** The heal adds no failures that stand out from the rest, and on hosts with little steal the p99 is back 4 s after the power loss. The build, the servers' cores and the means of the cut all changed, so we cannot credit one.

Even quiet machines would probably miss 50 ms in some seconds, for two reasons of Rangewell's own:

1. **A read whose first holder is silent is slow.** We matched the reads on 192 hosts with the replica logs, on hosts with under 5% steal. In the cut's first 4 s, a quarter of them had one holder cut off, and 15% of those took over 50 ms, against 1.1% of reads before the cut.
   Their p99 was 99 ms, and one of 7,591 failed. Until 45 s the share over 50 ms stayed near 6%. We take it that each client must find each silent node for itself. Reads with every holder cut off were 0.8% of all in those 4 s, and most timed out, which alone nearly takes the p99 to the deadline.
2. **Until a dead server's shards are taken over, nobody may say *miss*.** The workload goes on asking for keys whose puts failed in the cut. On 192 hosts a third of the shards were away for 2.3 s, and those reads, which failed as *unavailable*, took the p99 to 250 ms for three seconds.
   Reads of acknowledged objects had 52, 74, 112 and 130 ms in the seconds from the power loss.

### What the machines cost

**Most failures are refusals as *busy* on hosts that other tenants starve.** Without faults, 97% of the failed reads on 487 hosts were *busy*, and 95% were on the 165 hosts with 10% steal or more.

| A host's steal, on 487 without faults | Hosts | p99 (ms) | Failed reads | The same in run 3 |
| --- | --- | --- | --- | --- |
| Under 2% | 46 | 66 | 0.008% | 0.002% |
| 2 to 4% | 135 | 70 | 0.05% | 0.02% |
| 5 to 9% | 141 | 79 | 0.19% | 0.09% |
| 10 to 19% | 114 | 250 | 1.2% | 0.27% |
| 20% or more | 51 | 250 | 8.6% | 4.4% |

So at the same steal a host refuses two to four times as many reads as it did. Its peers were slower too, which may be all of it, but the client's admission has also changed. That is open.
One suspect is [the rule for slow servers](slow-lookups.md#the-change), which the 487 had and the 192 did not. A host that stalls for 150 ms with lookups at two servers takes them for overloaded, and admits fewer reads for a second. That was read, and not measured.

The meta servers were no longer short: their machines were at most 49% busy, and a server used at most 41% of a core. The median host was 45 to 50% busy, of which its node and its client each had under 4%.
Measured from outside, the median of the 500 machines used 79% of its processor, and the five busiest were hosts, at 95 to 98%.

**The late calls.** On 192 hosts all 14 were on three hosts, with 20 to 33% steal, and those after the warm-up came before the cut. On 487, 223 came after the warm-up. All were reads, 218 were on hosts with 10% steal or more, and the worst was 768 ms late.
We did not match each with a stall. It is an explanation, and the runs remain failures.

**On the 192, every second second was slow.** For 0.3 s after each even second of Unix time, the reads' p99 rose from 50 to 95 ms, the generators' lag from 5 to 23, and an echo's p99 from 25 to 55.
We first suspected our own watchers, which report every 2 s. But the two runs began an odd number of seconds apart, and the beat kept to Unix time, by which we found no timer of Rangewell's to run. Echoes on the idle cluster did not show it, and the 487 did not have it. Its cause is not known.

### Each second

The p99 in ms, on hosts that were never cut off. *Little steal* is those of them with under 5%. Each echo's figure is for about two seconds.

192 hosts, without faults:

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
reads          91  53  92  65 117  58  80  61  93  51  89  51  74  51  86  52 105  53  75  42
little steal   72  43  64  48  78  41  62  44  77  40  59  39  60  40  62  39  59  37  60  37
echo           38      44      50      45      36      35      36      42      43      40

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
reads          83  44  67  48  68  45  72  56  92  45  66  44  73  42  76  47  74  51  70  43
little steal   65  41  57  41  61  37  65  44  72  37  56  37  60  37  60  37  57  42  59  37
echo           35      37      33      40      37      35      38      33      33      32

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
reads          75  46  71  41  66  41  72  47  86  46  67  44  52  43  68  40  59  45  71  46
little steal   63  37  60  35  53  37  63  40  58  36  53  35  50  38  52  37  49  37  56  38
echo           36      34      38      36      30      30      33      36      32      43

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
reads          58  38  64  42  64  42  59  42  74  40  73  38  59  42  58  39  54  41  66  59
little steal   50  35  57  38  58  37  54  38  61  36  57  36  54  36  53  36  49  37  58  50
echo           31      31      33      36      32      34      27      28      30      38
```

192 hosts, with faults at 20, 30 to 50, and 70 s:

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
reads          50  92  55 102  59 114  56  98  56  80  55  72  51  65  53  84  61  92  53  68
acknowledged   50  92  56 102  59 116  56  98  56  81  53  71  49  65  52  84  60  91  53  68
little steal   43  64  40  71  46  63  41  59  43  55  44  54  41  51  38  51  44  60  40  55
echo           31      39      41      42      44      33      32      36      39      38

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
reads         159 250 110 163  82 140  94 250 104 250 100 250  90  97  68  96  50  69  51  66
acknowledged  163 250 111 166  82 140  96 250 106 250 101 250  92  99  69  99  51  69  53  67
little steal   80 112  80  78  57  75  65 106  66 101  65 101  66  81  59  76  46  55  40  52
echo           41      35      37      42      50      46      48      42      37      30

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
reads          50  78  57  56  44  61  46  59  49  62  45  96  47  61  47  61  43  72  48  61
acknowledged   51  78  58  56  45  61  46  59  50  62  46  92  47  62  47  62  43  73  49  61
little steal   43  60  45  47  36  45  37  50  36  52  34  57  36  55  35  50  34  51  36  47
echo           34      30      28      31      40      35      29      33      32      33

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
reads         250 250 250 132  54  89  58  99  53  72  51  95  52  86  45  61  53  68  47  78
acknowledged   52  74 112 130  54  90  58 100  54  72  52  95  53  85  45  61  53  67  46  77
little steal  250 250 192  75  42  57  40  54  42  54  37  53  37  54  40  50  38  49  35  54
echo           36      36      46      42      34      33      36      30      29      49
```

487 hosts, without faults:

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
reads         250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
little steal   99  91 102  91  83  86  92  96  86  74  68  81  78  80  65  75  74  75  89  72
echo           50      64      52      57      50      53      53      53      50      54

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
reads         250 250 220 250 250 250 250 180 101 128 250 250 176 250 250 250 250 250 106 250
little steal   60  60  63  70  76  70  67  62  54  57  66  61  57  60  59  57  60  63  56  60
echo           46      48      52      43      48      47      48      50      49      44

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
reads         138 164 250 103 116 124 250 250 178 250 186 136 250 133 105 120 194 250 250 250
little steal   57  57  57  54  55  56  52  54  61  61  57  56  54  57  54  60  60  56  65  63
echo           42      46      44      45      43      46      45      45      46      48

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
reads         250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
little steal   58  61  57  63  68  64  67  69  71  82  78  75  76  78  76  68  69  76  80  78
echo           48      47      64      51      54      57      65      58      56      66
```

487 hosts, with faults:

```
second         10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
reads         250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
acknowledged  250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
little steal   87  85  84  88  93  98  78  79  77  73  70  72  74  72  74  68  71  73  72 105
echo           80      77      82      78      60      59      63      57      57      59

second         30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
reads         250 250 250 250 250 250 250 250 250 250 250 250 250 191 250 186 100 126  99 132
acknowledged  250 250 250 250 250 250 250 250 250 250 250 250 250 195 250 166 100 125  98 132
little steal  210 132 130 100  85  84  98  92  87  88 129  92  76  68  68  71  69  65  63  67
echo           52      52      47      61      52      50      44      48      46      46

second         50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
reads         194 143 142 250 250 152 125 147 250 164 250 210 106 250 250 250 250 250 250 250
acknowledged  194 142 140 250 250 150 119 143 250 165 250 200 106 250 250 250 250 250 250 250
little steal   80  79  68  63  67  67  65  66  73  70  73  69  60  65  66  69  68  68  65  73
echo           51      46      46      45      48      48      51      51      48      53

second         70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
reads         250 250 250 250 250 250 250 250 103 250 250 250 250 155 110 124 131 250 250 250
acknowledged  250 250 250 250 250 250 250 246 104 250 250 250 250 155 111 123 131 250 250 250
little steal  104 133  96  78  71  69  75  70  63  80  78 115  75  81  74  77  86  85 122  86
echo           54      55      50      46      48      57      48      44      46      49
```
