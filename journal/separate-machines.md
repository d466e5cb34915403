# The pool on separate machines

Every other figure comes from one machine, with network namespaces for hosts. We wanted to know three things on real ones:
whether a crowd survives the death of its relays, whether a host sustains the same rate in a large pool as in a small one
(aim: within 10%), and whether the promises hold when machines are lost. The first attempt answered yes, no, and not shown.
[The second](#the-second-attempt) narrowed the fall in the rate without removing it, and passed the checker, on 96 machines
and not the 192 planned. Its main tables are in [earlier-scaling.md](earlier-scaling.md#on-separate-machines).

## The first attempt

### Conditions

- Commit `800a28a`. Later changes to the client, such as reads taking turns on the link, were not measured.
- Virtual machines with two shared cores, capped at 100 Mbit/s each way, MTU 9000, round trips of 1-2 ms. Traffic went
  through tunnels that use the same cores. Speeds vary between runs, and processors by up to twice between machines.
  During the fault run the median machine was 46% busy and the busiest 66%.
- Each machine ran a node (`--memory 100000000 --threads 1`) and one share of the load, as in "Loading a pool that is
  already running" in [docs/benchmarks.md](../docs/benchmarks.md). Records were merged with `--skew-ms 50`.
- The three pools ran at the same time and were started afresh for each rate. Each had three meta servers and three etcd
  members, all on the same three 8-core machines.
- We planned 192 hosts for the largest. Sixteen machines had dead links or could not be given the programs, so we left
  them out and had 176. Finding that out took half of the time we had, so nothing was run twice.

### The rate per host

`kestrel --seconds 15 --hosts N --rate R*N --node-bytes 100000000`. The highest rate tried with a p99 within 50 ms was
125 reads a second on 12 hosts (we never found their limit), 83 on 48 and 60 on 176. The limit for 176 lies between 60
and 83, so it is at least a third below that for 12. At the model's own rate of 83, the 176 missed the target with 78 ms.
No run broke a promise. The generators kept up: their lag was under 0.7 ms at p99.

| p99 in ms (failed reads) | 12 hosts | 48 hosts | 176 hosts |
| --- | --- | --- | --- |
| 60 reads/s per host | not run | not run | 37 (0) |
| 83 | 29 (0) | 35 (0) | 78 (4 of 218,881) |
| 105 | 32 (0) | 65 (0) | 183 (773 of 277,040) |
| 125 | 41 (0) | 97 (1 of 90,133) | not run |

| At 83 reads/s per host | 12 hosts | 48 hosts | 176 hosts |
| --- | --- | --- | --- |
| p50, p99 (ms) | 7, 29 | 10, 35 | 19, 78 |
| Demand for the hottest key (Mbit/s) | 24 | 76 | 241 |
| `requests_per_read` | 1.55 | 1.72 | 2.10 |
| `wire_ratio` | 3.37 | 3.85 | 5.21 |

We did not isolate the cause. The traffic for each byte read grows by half, which would do it. Two things make a small
pool easier: its hottest key fits through one link, so that little needs relaying, and a sixth of its reads find a replica
on their own host. The hottest key alone is not the cause: at 60 reads a second the 176 had as hot a key, and a p99 of
37 ms. The next thing to look at is how much of the extra traffic is relays and repeated requests.

### The crowd

The `crowd` scenario failed twice before it read anything. The first time we started it late. The second time we found
a defect in it: its large objects are stored last, from about 5 s before the start, and take up to 3 s each on a
link that is already capped. Every generator looks them up 3 s before the start, and most gave up on a miss. This was
fixed before the second attempt.

So we used a workload file, on the 48: three puts of 13.3 MB, one read alone, and two crowds in which every host reads
80 ranges of 50 KB. It had no bystanders and no background load. Four nodes, chosen beforehand by number, got `kill -9`
0.4 s into the second crowd; their clients lived. All 96 reads were right. The last reader took 790 ms in the first crowd
and 1,022 ms in the second. We did not record which readers the four were feeding, but the median rose by 166 ms.

The read that was to give the idle time happened to run on a holder and took 9 ms. The ratios of 2.4 and 3.1 therefore
use 330 ms, the faster of two such reads (330 and 347 ms) by the one generator of the 12 that survived the failed attempt.
The link alone needs 320 ms.

### Faults

`kestrel --seconds 40` at 83 reads a second on the 176. Times count from the start of its 5 s warm-up. Each fault took
up to 2.4 s to carry out.

- 12.7 s: a machine is destroyed, and its share of the record with it.
- 21.7 s: 19 machines are cut off from the rest, and healed between 29.7 and 31.1 s.
- 36.7 s: a machine with a meta server and an etcd member of each pool loses power.

The p99 of each second, in ms, where 250 is the deadline:

```
second        5   6   7   8   9  10  11  12  13  14  15  16  17  18  19  20  21  22  23  24
all hosts    84  95  82  94  87  88  86  93  91  88  86  92  86  83  84  88  89 250 250 250
never cut    86  96  82  95  86  88  84  93  92  88  85  91  87  84  84  89  89 111 250 205

second       25  26  27  28  29  30  31  32  33  34  35  36  37  38  39  40  41  42  43  44
all hosts   250 250 250 250 250 250 250 250 250 176 205 250 250 250 250 250 250 250 250 250
never cut   177 140 118 114 107  97 109  97  79  85  86  83  65 120 123  76  76  69  65  62
```

Of 581,052 reads, 15,843 failed, nine in ten of them on the machines that were cut off, and 731 of 29,097 puts timed
out. There were 7,693 misses, nearly all of keys with no acknowledged put in the record. No byte was wrong and no call late.

**The heal was incomplete**, which we had not planned. More than a minute later the network's own monitor still reported
one of the 19 as unreachable from nearly everywhere, and all 19 as unable to reach some thirty others, among them the
machine of one meta server. So this run does not show how quickly a pool recovers from a cut.

The two smaller pools suffered only the power loss. On 48 hosts, 27 of 159,491 reads failed and the worst second had a
p99 of 55 ms; on 12, 2 of 39,689 and 48 ms. No put failed, and the checker passed both.

#### The checker failed the large run

Ten reads broke `kept`: they missed an acknowledged object that a later read found.

| Object | Timed out | Read | Missed from | Then read once, by a client that had asked for it at |
| --- | --- | --- | --- | --- |
| `object-60502` | During the cut | 31.1-34.6 s | 35.4 s | 36.0 s; 28.0 s |
| `object-74831` | During the cut | 31.4-33.9 s | 35.3 s | 38.1 s; 31.4 s |

Both holders of each were evidently among the 19. The misses begin 13 s after the cut, about when a meta server that had
not heard from those nodes since would give up on them, and both late hits fall within the lease of a cached placement.
If the holders never got through to the shard's owner again, as the monitor suggests, the guarantees allow this miss,
and our list of faults was wrong to say "healed". With the heals taken out of that list the checker finds nothing.

That is an explanation and not a pass. We did not keep the servers' logs, so we cannot rule out that the links were good
and the nodes were slow to reconnect. Either way it shows a limit: a holder that clients can reach, but the shard's owner
cannot, counts as gone after a lease. The run should be repeated with the logs kept and the links probed after the heal.

## The second attempt

### What changed in the method

The machines were of the same kind, with the same cap and MTU. Each run had a fresh pool, filled over 20 s:
`kestrel --warm-up 10 --seconds 20 --hosts N --rate R*N --node-bytes 100000000`. Smaller pools ran side by side on hosts of their
own, and shared the three machines of the meta servers and etcd. We probed every link first, and found none dead. Under load each
host also sent ten UDP echoes a second to the others, and we kept its kernel's counters.

`wire_ratio` is of little use here: it adds up all interfaces, and the tunnels carry each byte over four of them. "Between machines"
below is `wire_ratio` times the share of the one interface that the pool used.

### Commit `79ce3b3`: the fall remained

This build made [fewer relays](how-many-relays.md), and we expected the fall to be gone. It ran on 61 hosts.

| Reads/s per host | 12 hosts: p99, ms | Retries a read | 48 hosts: p99, ms (failed) | Retries a read |
| --- | --- | --- | --- | --- |
| 83 | 29 | 0.000 | 43 | 0.034 |
| 94 | | | 53 | 0.031 |
| 105 | 36 | 0.002 | 56 | 0.029 |
| 125 | 42 | 0.004 | 109 (32) | 0.083 |
| 140 | 47 | 0.008 | 187 (239) | 0.108 |
| 155 | 54 | 0.005 | | |

So the limits were 140 and 83. The machines were partly to blame. The worst lost over 40% of its processor time (as `steal`), and
at 105 reads a second the clients on the four worst had a p99 of 75 ms, against 50 on the 24 best. Five more pools of 12, at 125, had
48, 56, 56, 60 and 60 ms. But those five retried at most 0.013 times a read on the same machines, and TCP resent at most 0.011% of its
segments in any run, so the retries on 48 were Rangewell's. The model in virtual time then reproduced them: relays of often-read
keys pushed each other out of a node's 3 MB reserve. Commit `6397b51` lets such a relay displace only idle ones.

`crowd` now ran in shares. On the 48 its ratio was 4.9, a miss: the last readers took 1,334 to 1,692 ms, and one alone 337.

### No 192

We asked for 201 machines, and after seven minutes were told that none could be started, and to try later with fewer. Ten minutes
later we asked for 101, and got them. So the largest pool had 96 hosts, and nothing here says what 192 would do.

### Commit `ce4eb25`

These machines were quieter: the median one lost under 1% of its processor time, and the worst 20%. **The gain over `79ce3b3` is
therefore part build and part luck**, and we did not run the old build on them to tell how much. The limit for 12 hosts, which
had few retries to lose, also rose, from 140 to 155. That for 48 rose from 83 to 115.

| Hosts | Reads/s each | p50, p99 (ms) | Failed | Retries a read | `wire_ratio` | Between machines | Mbit/s sent by a host | Busy: median, most | Echo: p50, p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 83 | 6, 26 | 0 | 0.001 | 3.28 | 0.73 | 30 | 15%, 29% | 3.0, 14 |
| 12 | 105 | 7, 32 | 0 | 0.001 | 3.30 | 0.73 | 37 | 17%, 44% | 3.9, 17 |
| 12 | 125 | 8, 34 | 0 | 0.001 | 3.19 | 0.70 | 44 | 19%, 23% | 4.6, 18 |
| 12 | 140 | 8, 40 | 0 | 0.002 | 3.31 | 0.74 | 49 | 22%, 32% | 5.9, 22 |
| 12 | 155 | 9, 44 | 0 | 0.002 | 3.25 | 0.72 | 52 | 23%, 26% | 6.5, 22 |
| 12 | 163 | 10, 53 | 0 | 0.004 | 3.30 | 0.73 | 57 | 26%, 28% | 7.5, 25 |
| 12 | 163 | 11, 53 | 0 | 0.003 | 3.31 | 0.74 | 57 | 24%, 30% | 8.0, 26 |
| 12 | 163 | 11, 54 | 0 | 0.003 | 3.31 | 0.74 | 57 | 24%, 30% | 7.8, 25 |
| 12 | 163 | 11, 58 | 0 | 0.005 | 3.30 | 0.73 | 57 | 25%, 30% | 8.2, 32 |
| 12 | 170 | 14, 94 | 13 | 0.014 | 3.27 | 0.72 | 62 | 25%, 48% | 10.3, 36 |
| 12 | 185 | 14, 85 | 1 | 0.012 | 3.08 | 0.66 | 65 | 28%, 42% | 10.9, 37 |
| 12 | 200 | 21, 192 | 98 | 0.024 | 3.37 | 0.76 | 73 | 31%, 36% | 15.9, 49 |
| 48 | 83 | 9, 32 | 0 | 0.003 | 3.63 | 0.84 | 36 | 17%, 38% | 3.9, 16 |
| 48 | 105 | 11, 40 | 0 | 0.003 | 3.75 | 0.88 | 44 | 21%, 41% | 5.1, 20 |
| 48 | 115 | 14, 47 | 0 | 0.004 | 3.66 | 0.85 | 51 | 22%, 35% | 6.5, 22 |
| 48 | 125 | 14, 53 | 0 | 0.007 | 3.78 | 0.89 | 54 | 24%, 43% | 7.1, 24 |
| 48 | 140 | 19, 73 | 1 | 0.008 | 3.55 | 0.81 | 61 | 27%, 47% | 9.5, 28 |
| 96 | 83 | 10, 32 | 0 | 0.003 | 3.79 | 0.89 | 37 | 17%, 33% | 3.8, 16 |
| 96 | 105 | 12, 42 | 0 | 0.005 | 3.90 | 0.93 | 47 | 20%, 36% | 5.6, 20 |
| 96 | 115 | 16, 55 | 0 | 0.011 | 3.72 | 0.87 | 53 | 24%, 34% | 7.2, 25 |
| 96 | 125 | 17, 58 | 1 | 0.008 | 3.81 | 0.90 | 57 | 24%, 45% | 7.8, 25 |

The checker passed every run. The limits are 155, 115 and 105. What is left of the fall does not look like the tunnels' cost
growing with the pool. The machines were three quarters idle, TCP resent under 0.01% of its segments, no echo was lost, and an echo's
time follows the bytes on the link at any size of pool: 6.5 ms at 51-52 Mbit/s on both 12 and 48 hosts, and 7.2 ms at 53 on 96. Nor
is it retries any more. It is mostly that a pool of 12 moves a fifth fewer bytes between machines for the same reads. That advantage
is one that a larger pool cannot have, and most of it is gone by 48 hosts. Chance plays a part too: each rate and size draws its own
hottest object, which asked for 102 Mbit/s at 105 reads a second on 96 hosts, and 370 at 115.

`crowd` ran on two pools of 48, with ratios of 3.4 and 3.6. That is within the aim, but worse than the 2.5 that 48 hosts get on one
machine, and than the first attempt's 2.4, which had no bystanders or background load. We did not find out why.

### Faults on 96 hosts

`kestrel --warm-up 10 --seconds 120` at 83 reads a second each. At 20 s a machine is destroyed, and its share of the record with it.
At 40 s ten machines are cut off from the rest. At 100 s the machine with one meta server and etcd's leader loses power, and neither
is restarted. That machine was back at once with nothing running, so its peers got resets and not silence.

This time we kept the servers' logs, and each of the ten sent ten echoes a second to each meta server's machine. The rule for the
list of faults was fixed beforehand: a machine is cut from its first unanswered echo, and healed when the last of those three links
answers again. All were cut by 40.5 s, and healed within 0.6 s of being told to. Some echoes to other hosts were lost for up to 2 s
more. Each workload was run once, and the checker passed it.

**A cut of 8 s**, as in the first attempt. Of 945,937 reads, 6,617 failed, 95% of them on the ten. Two of 47,481 puts timed out.
None of the 5,502 misses was of an object acknowledged in the record: 4,984 were of keys whose put belonged to the destroyed machine,
and the rest of keys whose put had not been acknowledged. The p99 of each second, in ms:

```
second     10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29  30  31  32  33
all hosts  31  34  38  37  37  33  37  34  35  36  38  37  37  34  32  35  37  35  32  30  31  30  30  33
never cut  32  34  38  37  37  33  38  34  35  35  38  37  36  33  32  35  36  34  31  30  31  30  30  33

second     34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49  50  51  52  53  54  55  56  57
all hosts  31  30  31  31  30  30 250 250 250 250 250 250 250 250 250 250  60  36  33  32  32  32  33  37
never cut  31  30  30  31  30  29  57  56  57  56  53  64  56  54  42  44  38  35  33  31  32  32  33  37

second     58  59  60  61  62  63  64  65  66  67  68  69  70  71  72  73  74  75  76  77  78  79  80  81
all hosts  30  31  34  31  34  32  31  32  32  30  33  33  32  31  29  30  32  31  32  32  31  31  31  30
never cut  30  31  35  31  34  31  31  31  32  30  33  33  32  31  30  31  32  31  32  32  31  31  31  30

second     82  83  84  85  86  87  88  89  90  91  92  93  94  95  96  97  98  99 100 101 102 103 104 105
all hosts  35  34  30  30  31  32  31  40  32  32  33  32  30  35  31  33  34  30  35  38  59  40  34  33
never cut  35  35  30  31  32  32  31  40  32  32  32  32  31  35  31  32  34  30  35  38  59  39  33  33

second    106 107 108 109 110 111 112 113 114 115 116 117 118 119 120 121 122 123 124 125 126 127 128 129
all hosts  33  39  32  32  34  34  35  33  31  30  32  28  31  34  31  31  33  33  33  32  33  42  37  33
never cut  33  38  32  33  34  34  35  32  31  30  31  28  31  34  31  31  33  33  33  32  33  41  38  33
```

That run never asked the question that the first attempt failed, since no holder was silent for a lease, and `kept` had no case to
judge. So we added **a cut of 20 s**. In it 17,025 reads failed, 96% of them on the ten, and so did 486 of the ten's puts.
Between 53.0 and 61.2 s, 263 reads missed 68 acknowledged objects. After the heal 42 of those were read again, and none was missed
from 61.2 s on.

```
second     10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29  30  31  32  33
all hosts  30  35  52  45  33  33  32  34  34  35  39  39  38  35  33  35  34  33  30  30  30  33  31  33
never cut  30  35  52  45  34  33  32  33  34  35  40  39  38  35  33  35  34  34  30  31  30  33  31  33

second     34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49  50  51  52  53  54  55  56  57
all hosts  32  30  30  31  30  31 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut  32  30  30  31  30  31  56  67  77  58  52  66  63  69  46  42  42  41  38  31  31  31  33  34

second     58  59  60  61  62  63  64  65  66  67  68  69  70  71  72  73  74  75  76  77  78  79  80  81
all hosts 250 250 250 250 174  34  32  34  31  31  31  31  32  34  30  30  32  32  31  31  32  31  29  29
never cut  30  30  36  46  40  34  31  33  31  32  32  31  32  34  31  30  32  32  31  31  31  31  30  30

second     82  83  84  85  86  87  88  89  90  91  92  93  94  95  96  97  98  99 100 101 102 103 104 105
all hosts  31  31  30  31  31  34  29  40  33  35  33  33  31  34  34  31  32  30  34  36  65  44  39  36
never cut  31  31  30  31  31  34  29  40  33  35  33  33  31  34  33  31  32  29  34  36  67  44  38  36

second    106 107 108 109 110 111 112 113 114 115 116 117 118 119 120 121 122 123 124 125 126 127 128 129
all hosts  35  41  36  36  35  36  37  35  33  33  31  31  31  32  34  33  32  37  35  33  37  42  37  34
never cut  35  41  35  36  35  37  36  35  33  33  31  31  31  31  34  33  32  37  35  34  37  44  37  34
```

Those misses began 13 s after the cut, just as the first attempt's did, and here they ended within a second of the links' return.
That fits the explanation that the first attempt's links had stayed dead. It does not prove it: the build and the size differ, and
that run remains a failure.

## The third attempt: 192 machines

Commit `70be171`, by the same method. This time the machines could be had. To afford them, each host had **one** core, and the three servers' machines four, so the figures cannot be compared with the second attempt's. The idle round trip was 1.5 ms.
The median host was 33-45% busy. The checker passed all 16 runs without faults.

| Hosts | Reads/s each | p99, ms (failed) | Between machines | Mbit/s sent by a host |
| --- | --- | --- | --- | --- |
| 12 | 130, 145, **160**, 168, 175 | 39\*, 42\*, **42\***, 50.2, 49 and 56\* | 0.58-0.64 | 39-55 |
| 48 | 105, 115, **125**, 130, 145 | 35, 41 and 55\*, **44**, 51 and 65\*, 76\* (2) | 0.73-0.78 | 38-55 |
| 192 | 83, **105**, 115, 125 | 35, **47** (2), 52, 58 (5) | 0.81-0.82 | 42-51 |

\* Seven pools shared the servers' machines, which were then 80% busy. Three of those workloads were run again with fewer pools, and came out 7 to 15 ms lower.

The fall is 34% from 12 hosts to 192. At those limits a host sends 47, 46 and 42 Mbit/s, so a tenth is lost in how full a link can be, and the rest is the small pool's advantage of finding more on its own host.

### Faults: the checker failed on one late put

At 83 reads a second each: a machine is destroyed at 20 s, 19 are cut off from 30.4 to 50.8 s, and the machine with a meta server and etcd's leader loses power at 70 s. It was run once. The p99 of each second, in ms:

```
second     10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
all hosts  30  37  32  34  31  38  35  42  33  38  37  40  37  41  32  37  37  39  32  37
never cut  30  36  32  34  31  38  35  41  33  39  37  39  37  41  32  37  38  38  32  38

second     30  31  32  33  34  35  36  37  38  39  40  41  42  43  44  45  46  47  48  49
all hosts 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250 250
never cut  57  67  59  56  46  71  56  63  49  42  38  44  34  35  30  34  30  41  31  33

second     50  51  52  53  54  55  56  57  58  59  60  61  62  63  64  65  66  67  68  69
all hosts 250 250 108  37  33  33  31  33  31  33  32  32  31  32  31  36  31  33  33  34
never cut  33  56  42  35  31  33  31  33  30  33  32  33  31  33  30  36  31  34  33  34

second     70  71  72  73  74  75  76  77  78  79  80  81  82  83  84  85  86  87  88  89
all hosts  95 250 250  52  38  38  36  46  33  35  33  34  62  39  34  35  33  41  34  36
never cut 137 250 250  52  38  38  36  48  33  35  33  34  61  39  34  34  32  41  33  36
```

No byte was wrong in 1,374,510 reads, and `kept` held in all 420 cases. But **one call of 1,562,882 ended 51.8 ms past its deadline**, where 50 are allowed. It was a put on a machine that was cut off, whose 10 s ran out
just as the links came back. For 70 ms that client returned nothing, its generator started nothing, and a separate process sent no echoes.

We looked for work of Rangewell's that could have held the one core, and found none. The generators on those 19 machines stalled by 26 ms at the median at the heal, against 0.7 on the others. They also stalled by 17 ms at the *cut*, when Rangewell has nothing to
catch up on, which points to the work of changing their network. That is an explanation, and the run remains a failure. We did not run it again. Ending long calls a little early would have hidden this one, and we did not do that either.

The power loss cost 549 reads, where 96 hosts had lost about 70. None was of an object acknowledged in the record. Most asked for keys whose puts had failed during the cut, and nobody may say "miss" until the takeover.

### What a heal costs Rangewell

Later we measured that on one machine, with `fd47aae`. Of 192 nodes of 30 MB and 192 generators, one pair was put on one core behind a link of 100 Mbit/s, cut off for 20 s, and healed. We read the processor time of its processes every 2 ms.
(Four earlier tries were void: in two the pool was not filled in time, and in two we read the wrong processes.)

| | Before the cut | Its first second | The rest of it | The 200 ms after the heal | The 6 s after it |
| --- | --- | --- | --- | --- | --- |
| The most used in any 70 ms, in ms | 14.5 | 5.4 | 4.1 | 1.7 | 20.4 |

So catching up is no 70 ms of work, and it does not begin at once. That supports the explanation above. It is one run, on another processor and without tunnels, and it does not make the failed run a pass.
