# What a small read costs

**The problem.** A read of 47 KB at `fleet`'s pace took about 490 µs of processor time. The aim was 250. **It was missed:** allocations halved, and the time fell by 3%.

All times are from four cores of a shared AMD virtual machine, with a load average of 20 to 110 on its 32 cores. Nothing was run on a quiet machine, and `fleet` was not run at full size.
"Before" is `e734e1f`.

## The roofline

A bare program, with one request, one answer, a CRC and no lookup, took 162 µs on the same cores at the same pace, over loopback.
This is `perf` of `fleet --hosts 48 --scale 0.08 --node-bytes 24MB --no-faults --no-puts` after the changes, in µs for each read. There were about 0.4 lookups for each.

| | Kernel | User | Wakings |
| --- | --- | --- | --- |
| The caller's thread, with the benchmark's own work | 19 | 28 | 1 |
| The client's I/O thread | 100 | 84 | 2.4 |
| Node | 82 | 85 | 1.2 |
| Meta server, with its heartbeats and censuses | 24 | 31 | 0.4 |

So the kernel alone takes 225. No function of ours takes over 4 µs, and `malloc` about 8 on each side. A host makes a read every 12 ms, so each waking probably begins with cold caches;
the machine has no counters that could show it. To reach 250 a read needs fewer messages and wakings, which means fewer lookups. Leaner code will not do it.

## What was changed

| Allocations for each read, with the load program's own and the node's heartbeats | Before | After |
| --- | --- | --- |
| Client, placement cached | 48.5 | 26.4 |
| Node | 20.8 | 9.8 |
| Client, first read of an object | 94.5 | 69.5 |
| Node | 33.5 | 22.5 |

- A read has two timers in the client, where it had four. A node sets none for an answer that leaves at once, where it moved one twice.
- A request's message is reused, a chunk that is the whole read copies no pieces, and waiting for a socket allocates nothing, in `Fetch`, `Session` and `Channel`.
- Idle connections, peers and placements are in flat tables. These are Boost's, since the simulator needs the same order in every run. Giving a connection back touches no other, and a put no longer walks every peer to find the suspects.

System calls are as many as before. On the client's I/O thread `strace` saw about two `epoll_wait` for each `sendmsg` and `recvmsg`. Instructions were not counted.

| Change | Gain by itself | Method |
| --- | --- | --- |
| All of the above, with the next row | 511 to 495 µs, and 492 to 479 | `fleet --hosts 24 --scale 0.04 --node-bytes 24MB --no-faults --no-puts`, old and new at once on the same cores. Other commits lay between them too |
| The node prefetches a short range whole | Not shown: the node took 166 and 168 µs with it, and 169 and 163 without | The same. The kernel's copy fell from 17 µs to 11, but between profiles of different loads |
| Runs under 256 bytes use the `crc32` instruction | The node's checksums, from 11.3 µs to 8.3 | One profile each |

The items in the list are too small to time singly.

## Tried, or weighed, and left

| Idea | Outcome |
| --- | --- |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 581 µs, against 595 and 572, in runs whose set-ups overlapped |
| Join the ranges before sending | 68 against 71 µs in the bare program's node |
| Send from the caller's thread | Not built. By the profile it would spare about 17 µs |
| A fixed layout for the request | Not built. Protobuf and its checks are about 12 µs |
| Many objects in one request | Not built. It helps only a chain in a pool with fewer nodes than the chain has objects |

**The wrong guess** was that 100 allocations and 20 objects were where the time went.

## Other scenarios

These compare `e734e1f` with the whole of the round's work up to this change, so they credit no single change. They are short and shrunken. No answer was wrong, and no call late.

| Run | Before | After |
| --- | --- | --- |
| `storm --scale 0.125`, reads/s | 4,051, 3,528 | 3,992, 4,065 |
| `kestrel --hosts 12`, p99 in ms | 21.3 | 20.6 |
| `mixed --chains --hosts 4`, `small_p99_ratio` | 6.3 | 4.5 |
| `crowd --readers 12`, `crowd_ratio` | 2.4 | 2.7 |
| `limp --hosts 8`, failures, the sick hosts' included | 284 | 253 |
| `zones --hosts 8 --no-idle`, p99 and failures | 36.6, 0 | **53.8, 6** |
| Median read of 47,000 bytes from Python, µs | 278, 325, 329 | 278, 320, 175 |
| The same with asyncio | 318, 347, 314 | 344, 340, 306 |
| `rangewell read`, ms | 15.0, 14.6, 14.0 | 12.9, 15.2, 22.9 |

The run of `zones` lasted 8 s, shared its cores with the old build's, and did not keep the causes of its failures. It may be a regression, and was not repeated. Plain `mixed` was not run.

## The two failed reads of `kestrel`

[Their cause](round-figures-06aa7d1.md) is still unknown. `kestrel --hosts 16` beside three busy threads on each core failed none of 16,026.
One run of `fleet --scale 0.075` on the busy machine looked like it: no warning, a p99 of 19 ms, and 8 reads refused as *busy*. So admission after a short stall of the host is the likeliest.
