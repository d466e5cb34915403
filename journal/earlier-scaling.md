# Scaling before the final runs

This is `docs/scaling.md` as it stood before [the final runs](final-figures.md). Its figures come from many commits, and some of its targets have since changed.

The target is 600 hosts, 50,000 reads and 2,500 puts a second. This page covers what bites only at that size: first on
one machine, then [on separate machines](#on-separate-machines). [Sizing](#sizing-projections) follows from both.

## On one machine

Each script in `bench/scaling/` starts a pool of real processes, prints lines of JSON, and cleans up:

```sh
make
PYTHONPATH=tests .venv/bin/python bench/scaling/NAME.py    # --help lists its sizes
```

Unless it says otherwise a pool has 16 meta servers and three etcd members, and objects are a few KB at most, twice each.
**Today's metadata has been measured only on 4 to 12 cores of a 32-core Intel virtual machine that was shared and overloaded.** Those sections say "shared cores", and each of their figures is from
one run. Trust their counts and sizes more than their times. [The journal](measuring-the-metadata.md) has every run. A figure that names a commit is older, from when each put also wrote to etcd.

This table is from one run of `bd2c06d` on 32 Intel cores:

| `NAME` | Target | Measured | |
| --- | --- | --- | --- |
| `balance` | Nodes of different sizes fill evenly | 8 to 64 MiB: all within 0.3 points, at every quarter | met |
| | 100 empty nodes don't draw all the writes | Beside 500 full ones they draw 42%; the busiest gets 2.8× the mean | met |
| `large_node` | A node of 62 GiB starts within seconds | 0.31 s to the first put | met |
| | Once it evicts, it serves 400 MB as fast as one of 2 GiB | 30% of it: 11 ms against 9. Whole: 35 against 28. Put: 118 against 140. An earlier build was within 10% | **reads a quarter slower** |

`balance` (4 meta servers) and `large_node` (2) use SQLite. [The journal](scaling.md) tells of the faults that these runs found.

### An idle pool

`idle.py`, with 100 nodes on 4 shared cores:

| | A node | A meta server | An etcd member | A client |
| --- | --- | --- | --- | --- |
| Share of a core | 0.17% (the target is 0.5) | 2.8% | 17% | 0.008% |
| Resident memory | 13 MB (the target is 20) | 17 MB | 61 MB | |

Every node exchanges a heartbeat with every meta server each second, so a meta server's cost grows with the nodes: by about 0.01 core for each hundred, going by
[`wide`](earlier-performance.md#the-metadata). A pool that shares too few cores with its etcd may never begin to serve. One of 300 nodes did not on 4 cores, and did on 8.

### Connections

| | Opens | Closes after | Limit |
| --- | --- | --- | --- |
| Client to node | On demand, one for each transfer under way. With tokens or TLS, four handshakes at a time for each node and thread | 60 s idle | 768 idle ones for each client thread. Once 256 wait for a silent node, ten more a second |
| Client to meta server | On connecting, one to each | 120 s idle | |
| A node's side | | 120 s idle | 65,536 for each thread. With tokens, also one for each 1.5 MiB of `--memory`, or 5,461 if that is more. One token gets half |
| A meta server's side | | 120 s idle | 65,536 |

In `idle`, a client held 50 descriptors once connected, 150 after using 100 nodes, 50 a minute later, and
36 after two. Servers raise their own `ulimit -n` to its hard limit. The client, being a library, does not, and on 600
nodes it needs more than the usual 1,024. A client, node or meta server that runs out says so, names `ulimit -n`, and
serves again once it has some: `tests/cluster/faults/test_descriptors.py`.

### Metadata storms

A client caches where an object is. While it goes on reading the object, it asks again in the background every 7 to 9 s, at a random moment.
In `storms.py --clients 100`, on 8 shared cores, all clients connect in the same instant and read the same keys. No read failed.

| Storm | Reads | Lookups per client and key | Lookups in the worst second after the first | Busiest meta server | p99 |
| --- | --- | --- | --- | --- | --- |
| Cold start, 8 keys each | 3,200 | 1.12 | 0 | 0.03 cores | 19 ms |
| All were cached together, and are renewed twice in 21 s | 16,800 | 3.00 | 368 | 0.02 | 25 ms |
| A meta server is killed amid the renewals | 12,000 in 15 s | 2.33 | 560 | 0.02 | 25 ms |
| One key, 1,000 reads/s for 12 s | 12,000 | 2.00 | 51 | 0.02 | 7 ms |

The p99 leaves out the first 2 s. On loopback no relays arise, so see `crowd` in [performance.md](earlier-performance.md) for a hot key's bytes.

### The ledger

A put or an eviction normally writes nothing to the ledger, so etcd's load and size do not follow the pool's. This is `ledger.py --objects 40000 --metas 4 --seconds 15`,
on a full pool of 8 nodes and 8 shared cores:

| Puts/s | Replicas evicted or shed a second | etcd's transactions a second | Its keys | Its file | Its cores, in all |
| --- | --- | --- | --- | --- | --- |
| 96 | 184 | 15.9 | 274 | 1 MB | 0.19 |
| 2,480 | 4,707 | 16.5 | 275 | 1 MB | 0.18 |

The exception is a change that an absent node must learn of, which writes [a tombstone](#how-many-objects-a-pool-can-hold).

### The whole fleet on 32 cores

`fleet` runs 600 nodes, 600 clients, 16 meta servers and etcd for 60 s, at 50,000 reads and 2,500 puts a second. Halfway, six nodes and a
meta server are killed. **It meets its targets on our Intel machine, using 25 of 32 cores. Our AMD machines have too little processor for it, and miss them all.**

| Three runs each | Target | Intel, `eaf8f5d` | AMD EPYC, `3918142` | The same, `9caf441` |
| --- | --- | --- | --- | --- |
| p50, ms | | 1.3, 1.5, 0.9 | 35, 44, 49 | 78, 82, 89 |
| p99, ms | At most 50 | 11.6, 14.6, 8.5 | **266, 281, 269** | 331, 330, 358 |
| The same, in the 10 s after the kill | | 20, 37, 21 | 268, 277, 301 | 299, 286, 295 |
| Failed reads | Under 0.1% | 0.001%, 0.003%, 0.003% | **1.4, 2.8, 1.6%** | 2.9, 3.3, 3.2% |
| `byte_hit_rate` | At least 0.99 | 1.000, 1.000, 1.000 | **0.59, 0.47, 0.60** | 0.25, 0.23, 0.21 |
| Failed puts | | 0, 0, 0 | 35, 55, 36% | 89, 91, 92% |
| Late calls | 0 | 0, 0, 0 | **11,558, 14,618, 8,448** | 20,605, 19,957, 36,943 |
| Wrong | 0 | 0, 0, 0 | 0 | 0 |

On the Intel machine, `bd2c06d` gave 18.3 and 12.1 ms in turns with `fd47aae`'s 12.6 and 14.2, with at most 0.005% failing and none late.

**The slack is smaller than the machines' own variation.** Fifty minutes before those runs the same machine collapsed in three shortened ones: 508 ms with `fd47aae`, and 448 and 374 with nearly the present code.
It then needed 27 cores for 38,000 reads a second. We do not know why; its host is shared. A quicker AMD machine gave 121 to 206 ms at `70be171`.
When processors run short, puts suffer first, so reads ask for objects that are not stored yet. [The journal](fleet.md) tells what was done to get this far.

**The first limit met** on one machine is therefore its cores, and over half of their time is the kernel's, waking threads and moving packets. The Intel machine held 60,000 reads a second for 12 s (`9a8fac4`).
At 75,000 it breaks: p99 367 ms, 11% of reads failing, the generator itself 61 ms behind, and the median put taking 5 s.

At `bd2c06d`, the clients of `fleet` took 10.5 of the Intel machine's cores, the nodes 7.7, the meta servers 3.6 and etcd 2.1.

### 600 capped hosts, in a model

No machine here can carry 600 hosts with capped links. `rangewell-model` ([tests/sim](../tests/sim/README.md)) runs the real roles on virtual time instead,
with free processors, no lost packets and no fault. Where both can be run, its p99 is about a tenth below the real one.

| | `fd47aae` | `8e530b3` |
| --- | --- | --- |
| p99 and p99.9 on 600 hosts at Kestrel's rate, in ms | 19.5, 29.5 | 18.1, 26.2 |
| Reads/s per host at a p99 of 50 ms, with a round trip of 1.5 ms and 100 MB nodes: 12 hosts | 187 | 202 |
| 48 hosts | 146 | 176 |
| 192 hosts | 135 | 152 |

Those rates are interpolated between runs 15 reads a second apart. The model is kinder than the separate machines below, which have not run the newer code, but it shows the same fall: 28% before, and 25% now.

### Not measured here

Takeovers of many objects with more than 16 nodes. `fleet` with today's metadata. The servers' limit of 65,536 connections being reached. `fleet` with TLS, or with etcd on machines and disks of its own.

## How many objects a pool can hold

The ledger sets no limit. Memory does, in the meta servers and in the nodes. **The most that a finished run has held is 2.1 million objects,** all empty, by
`rangewell-bench many --objects 2000000 --empty --node-bytes 16GiB --rate 2000` on 8 shared cores. It has 16 nodes, 8 meta servers, keys of 32 bytes and two replicas.
With objects of 1-8 KB, `many --objects 1000000 --rate 10000 --seconds 40` ends with 1.45 million, and all servers together take 2.2 KB for each beyond its own bytes.
A run with 5 million was stopped after 300 s on 32 cores, with no result.

| Limit | Size |
| --- | --- |
| The meta servers' memory | 1.3 KB for each object in the run with empty ones (`3047b23`), the standby's copy included, which is 1.3 GB a million. Today's smaller entries have not been measured apart. It is spread over the servers, so leave each room for its share of a dead one's |
| A node's memory outside `--memory` | About 400 bytes for each small replica. Past 32 MiB plus a 32nd of `--memory`, keys and tables take up to half of `--memory` itself |
| A node's pages | A replica takes whole pages. They have 128 bytes, and double with the node from 256 GiB |

**A takeover's work grows with the objects.** Each node lists its replicas of the shards that move, and again when a returning server takes them back. Leave the nodes spare processor time for it.
With a million objects on 32 cores, puts were out for 2.6 to 2.8 s after a kill and not at all after the return, and no read failed. [performance.md](earlier-performance.md#the-metadata) has the other figures.
`many_keys.py --objects 120000`, on 8 shared cores, had every shard serving 3.2 s after one of 4 meta servers was killed, and 7.4 s after all were restarted. No key was missing.

**Tombstones** tell an absent node what it has missed. One is logged for each put or remove of a key that such a node may hold, and takes about 40 bytes of the ledger.
In a pool with [disks](../docs/disks.md#disks-after-a-restart), removes log them even while no node is absent.
They may fill 30% of etcd's `--quota-backend-bytes`, in equal parts for the shards. With the default of 2 GiB, which SQLite gets too, that is 16 million, or 63,000 for each of 256 shards.
Past that the oldest go, and a node that has missed those drops the shard when it returns. If every put needs one, as after a takeover with no standby, that takes 107 minutes at 2,500 puts a second, and 9 at 30,000.
No tombstone is logged once etcd is 90% full, so changes that need one are then refused. These figures follow from the constants in `src/meta/log/tombstones.cc`.

## On separate machines

Commit `70be171` ran on pools of 12, 48 and 192 virtual machines. Each had one node of 100 MB, one load generator and a link capped at 100 Mbit/s. It had one shared core, talked through
tunnels that used that core, and was about 1.5 ms from the others. **A figure is from one short run, and such machines vary:** the same workload gave 41 and 55 ms.
[The journal](separate-machines.md) has the method, every run, the earlier builds and the mishaps.

### The rate per host

**A host sustains 34% less in a pool of 192 than in one of 12, so the aim of losing at most 10% is missed.** From 48 to 192 it loses 16%. The largest pool meets the target at Kestrel's own
rate, 83 reads a second per host. This is the p99 of `kestrel` in ms, over 20 s after 10 s of warm-up, with any failed reads in brackets. A star marks a run whose meta servers' machines were
80% busy with other pools:

| Reads/s per host | 12 hosts | 48 hosts | 192 hosts |
| --- | --- | --- | --- |
| 83 | | | 35 |
| 105 | | 35 | **47** (2 of 403,270) |
| 115 | | 41, 55\* | 52 |
| 125 | | **44** | 58 (5 of 480,526) |
| 130 | 39\* | 51, 65\* | |
| 145 | 42\* | 76\* (2 of 139,387) | |
| 160 | **42**\* | | |
| 168 | 50.2 | | |
| 175 | 49, 56\* | | |
| **The limit for 50 ms** | **160** | **125** | **105** |
| At that rate: a host sends, Mbit/s | 47 | 46 | 42 |
| Bytes between machines, per byte read or stored | 0.61 | 0.76 | 0.82 |
| The median machine is busy | 38% | 36% | 38% |

Each size passes 50 ms when its links are a little under half full. A small pool gets more reads out of that, because more of them find a copy on their own host and use no link.

### A crowd

`crowd --hosts 48` ran on two pools of two-core machines, at `ce4eb25`. The last reader took 3.4 and 3.6 times as long as one alone (331 ms) in the median round, and
3.8 in the worst; the aim is 4. Bystanders' p99 rose from 16 to 21 ms and from 15 to 17. No read failed. With an earlier build, on
machines that were short of processor time, the ratio was 4.9.

### Faults

One run on 192 hosts, at 83 reads a second each. **The checker failed it: one call of 1,562,882 ended 51.8 ms past its deadline, where 50 are allowed.** Every process on that one-core machine
stalled as its network was healed. No byte was wrong, and nothing was lost. [On one machine](separate-machines.md#what-a-heal-costs-rangewell), catching up after such a cut took Rangewell at most 20 ms of any 70. The run has not been repeated. Two runs of `ce4eb25` on 96 two-core hosts passed.

The table gives the lowest and highest p99 of a second, in ms, where 250 is the deadline. The journal has [every second](separate-machines.md#faults-the-checker-failed-on-one-late-put).

| Seconds | What happened | All hosts | Those never cut off | Their failed reads |
| --- | --- | --- | --- | --- |
| 10-19 | Nothing | 30-42 | 30-41 | 0 |
| 20-29 | A machine is destroyed | 32-41 | 32-41 | 0 |
| 30-49 | 19 machines are cut off, with their clients | 250 | 30-71 | 818 of 285,347 |
| 50-52 | They are healed | 108-250 | 33-56 | 7 |
| 53-69 | Nothing | 31-37 | 30-36 | 2, at the power loss |
| 70-72 | A meta server and etcd's leader lose power | 95-250 | 137-250 | 485 |
| 73-89 | They stay down | 33-62 | 33-61 | 0 |

- **During the cut**, 425 reads also missed acknowledged objects, from 13 s into it until 1 s after it. That is what [the guarantees](../docs/guarantees.md) say of an object whose holders are all silent for a lease.
- **After the power loss**, every read that failed was of a key with no acknowledged put, which gets no *miss* until the takeover. Puts waited up to 3.5 s, and none failed.

The pool was full, and eviction can excuse a miss, so the checker's `kept` is weak here; `chaos` is its real test. An earlier
build **failed** `kept` on 176 hosts, after a heal that left links dead. That failure was not reproduced, nor its cause proven.

## Sizing: projections

**Nothing in this section was run.** It multiplies the figures above, for objects of 156 MB on average, two replicas, and
83 reads and 4 puts a second on each host. The fall in the rate per host on separate machines is not allowed for.

| | 600 hosts of 200 GB | 6,000 hosts |
| --- | --- | --- |
| Objects | 385,000 | 3,850,000 |
| Puts, and lookups at 0.8 a read, each second | 2,500 and 40,000 | 25,000 and 400,000 |
| A node | 210 GB, and 1,300 replicas | The same |
| Meta servers | 16, with a core and 1 GB each: about 5 cores and 2 GB are used in all | 160 |
| etcd | 3 members with a core, 4 GB (for a full log of tombstones) and an SSD each | 10 clusters of those |
| Descriptors | 16,384 for clients, nodes and meta servers | The same |
| Pools | One | **Ten of 600** |

One pool of 6,000 is not expected to work. Every node sends heartbeats to every meta server, and at the cost in [an idle pool](#an-idle-pool) those alone would take 0.7 core
of each server, however many there are. Every client may also hold a connection to every node. Split the hosts into pools, by model or by the group that a router sends a conversation to.
