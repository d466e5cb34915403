# A read beside the bare program

**The problem.** At `fleet --scale 0.1` a read, with its share of puts, took 2.3 to 3.1 times the processor time of a bare program with the same messages. The aim was 1.5, and 0.85 of the floor's rate in `storm`.
Half of the time was outside the kernel, so the plan was to take out allocations, timers, hops and encodings. **Both aims were missed.** No one change, of code, allocator or compiler, gained over 4%.

## On 32 AMD cores that ran nothing else

`60b6bf61` and `b509e7e3`, which differ only by the changes below, took turns with seeds 91 to 93. The runs were short. `bench/results/lean-reads-b509e7e3.jsonl` has their main fields. No answer was wrong, and no call late.

| | Before | After |
| --- | --- | --- |
| `fleet --scale 0.1 --seconds 10 --against floor`, µs a read | 930, 710, 709 | 762, 683, 764 |
| The floor's | 320, 242, 247 | 241, 231, 272 |
| **Their ratio** | **2.91, 2.94, 2.88** | **3.16, 2.96, 2.80** |
| Its p99 in ms; failed reads of 50,000 | 17, 11, 11; 35, 12, 29 | 14, 12, 20; 27, 26, 29 |
| `storm --seconds 3 --rounds 1 --against floor`, share of the floor's rate | 0.76, 0.74, 0.72 | 0.77, 0.74, 0.77 |
| `kestrel --seconds 8 --warm-up 3`, p99 in ms | 26.6, 25.8, 22.8 | 22.2, 24.6, 23.2 |
| `slice --scale 0.25 --seconds 6`, p99 in ms | 9.8, 8.6, 8.9 | 9.4, 8.3, 8.5 |
| Its CPU, in seconds per GB | 0.63, 0.65, 0.71 | 0.61, 0.62, 0.68 |

**`fleet` shows no gain here.** The machine's host held its processors back during the first run and the last two, and that moved both programs by more than the changes could. `slice` took 3 to 5% less in each pair, which is within its range.
The ratio is higher than the 2.4 on four cores. These runs have the faults, and spread a light load over 32 cores. We did not separate the two. The full `fleet` was not run.

## Method

The figures below are from four cores of a 32-core Intel virtual machine whose other cores were compiling. Two pools of `fleet --scale 0.05 --node-bytes 24MB --no-faults` ran at once on those cores, one of each build.
A ratio is of the processor time of clients, nodes and meta servers. Two runs of one build gave 1.001 and 1.006, but single runs of the small changes scatter by 2%. Counts are callgrind's, for 80 ranges of 585 bytes over TCP. The machine has no hardware counters.

## Where the time goes

`fleet --scale 0.1 --node-bytes 24MB --no-faults`, before the changes, sampled with call graphs. Microseconds for each read.

| | Outside the kernel | In it | The floor, in all |
| --- | --- | --- | --- |
| Client, with the caller's thread | 104 | 101 | 118 |
| Node | 115 | 83 | 88 |
| Meta server | 43 | 32 | 20 |
| The nodes' replica logs, which only the checker needs | 3 | 5 | |
| etcd | 14 | 8 | |
| **All** | **279** | **229** | **226** |

**So our kernel time alone is the whole floor.** At 1.5 times it, 110 µs are left for what now takes 279. Of those 279:

| µs | Is |
| --- | --- |
| 22 and 14 | Gathering the answer and its residues in the node, and checking it in the client. About 10 of the 22 are waits for memory, which the floor has inside its copy |
| 30 | The rest of the request in the node: parsing 9, finding the replica and noting its use 8 |
| 43 | The rest of a read in the client: planning, scheduling, asking and ending |
| 23 and about 15 | Half a lookup, in the client and in the meta server |
| About 25 | Going to sleep and waking, five or six times |
| About 105 | Puts, shedding, heartbeats, reports of uses and etcd |

A cached read runs 84,000 instructions in the client and 100,000 in the node. We would expect 30 µs with warm caches, and it takes about 110. A host reads every 12 ms, so every waking starts cold.
A function of ten instructions that is the first to touch its object takes a microsecond.

## What each change gained by itself

| Change | Counts for each read | Time |
| --- | --- | --- |
| **Fewer instructions for each span.** The node keeps its place in the object's pages, and prefetches only into the second cache. A short checksum has one branch that cannot be predicted, where it had four. The client lists a batch's places in the walk that plans it, and takes the permission once for each step | Node 100,000 to 79,000 instructions. Client 84,000 to 76,000 | Without puts: 1.00, 1.02, 0.97, 0.99 |
| **Recycled memory** (`base/recycling.h`) for calls, plans, timers, answers and lists of buffers. A timeout is put into words only if it happens | Client 19.3 to 4.2 allocations, of which 3 are the arguments of `Client::Read` and 1 is the key. An address of over 15 characters adds 2. Node 19 to 14, and a first read 64 to 46 | Without puts: 0.995, 0.985, 0.986, 0.972 |
| **Connections.** The socket that looks for a local node is kept until it finds one. The descriptors to hide from children are a bitmap | Two system calls fewer for each connection | With 240 hosts and three reads in four on a new connection, 25 µs to 7 in the profile. The kernel's `connect` and `accept` take 55 |
| **The digest** of a looked-up manifest skips OpenSSL's providers | | In that profile, 7.6 µs to 1.2. It was 3 at `--scale 0.1` |
| **Reports of uses.** The one after 250 ms went to every meta server, empty or not. It now has only the objects that are often read, and goes to their owners | With 42 nodes and 16 servers, 2,660 round trips a second to 1,500, of which 672 go with heartbeats | With the two rows above, and 8 servers: 1.01, 0.99, 0.99, 0.98. It grows with the number of servers |

## Tried, and left

| Idea | Ratio | Why it was left |
| --- | --- | --- |
| mimalloc 2.0, jemalloc 5.3 or tcmalloc 2.10 in every process | 1.02, 0.99, 1.00, one run each | No gain |
| With huge pages: mimalloc; jemalloc; glibc | 0.98, 0.97; 0.98; 0.92, 1.02, 0.98, 0.98 | A node's heap grew by up to 9 MB, and a client's is not ours |
| The program's text in private huge pages | 1.06 | Processes then share no code in the cache |
| `-O2` with link-time optimisation, and protobuf and libstdc++ linked in | 0.99, 0.97 | A minute for each link |
| On top of that, the sampled functions placed together | 0.97 | A list of 940 names to keep up |
| No address randomisation, so that processes share the branch predictor | 0.995 | No gain, and unsafe |
| `-O2` guided by a profile of `fleet` itself | 0.964, 0.952, 0.966, 0.947 | Two builds and a pool for every release. It flatters, having been trained on the test |
| **The caller takes a turn at a sleeping loop,** and sends the request or the lookup itself ([patch](caller-takes-a-turn.patch)) | 0.966, 0.971, 0.951, 0.974. The median wait went from 0.37 ms to 0.32, in one run | See below |
| In `storm`, receive into a buffer that stays in the cache, then copy and check in one pass ([patch](receive-through-scratch.patch)) | 6,700 to 7,700 reads a second, against 6,400 to 8,600 | No gain |

**The caller's turn is the largest of these, and the patch only bounds it.** To be safe it must set a timer in the kernel for each read, keep callbacks and new sockets off the caller's thread, and cope with a socket that is closed while the loop is waking.
A blocking read could then also wait for a lock whose holder has lost its processor, which no deadline can end. That is too much for 3%.

These were weighed, by the profile, and not built.

| Idea | Would spare, in µs | |
| --- | --- | --- |
| A fixed layout for the request | About 8 | Old nodes could not read it, so nodes would need both parsers |
| One timer for a read | Under 2 | A cached read sets two, and neither allocates or makes a system call |
| The node tells of its slabs, and is not asked four times a second | About 3 | The asking is also how a node notices a revoked token |
| Fewer receipts | About 4 | They are how a node knows its link's rate |
| Fewer rules in the scheduler | Under 5, for all of it | |

## Wrong guesses

- That the allocator's 40 µs would go with the allocations. They are mostly the first touch of cold memory, which then moves to the constructor.
- That the TLB was the cause, as [fleet.md](fleet.md) supposed. Huge pages for the heap, and placing the hot code together, gave 2 and 3%.
- That fetching cold code was. A profile-guided build gave 4%.

## What stands in the way

By the profile, a lookup's round trip costs about 140 µs, of which half is the kernel's. A read still takes five sends, with its share of lookups and puts. So what is left is in the protocol:

1. **Lookups.** Half of all reads need one at 60 hosts, and 72% at 600. They are about 75 µs of a read here, and [the tail](where-the-time-goes.md). Only a placement that the client can work out, or is told beforehand, removes them.
2. **Puts,** at a quarter of the whole.
3. **Reports of uses, heartbeats and etcd,** which the floor does not have at all.

In `storm` the kernel's copy into the caller's memory is a third of the time, as in the floor. Checksums, with the walks around them, are a tenth, and the confirmation of lent pages is a second round trip. The floor has neither.
