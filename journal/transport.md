# One seam for transports, and one pass over the bytes

## The problem

`io::Stream` had 22 methods, which every layer forwarded. Views had a second state machine beside `Fetch`. The guard on the caller's memory was spread over free functions, and a node's `Session` served reads, writes and views.

## What was built

`Fetch` asks and keeps time. A `Transport`, one for each connection, moves the answer into an `IncomingChunk` and *vouches* for it: TCP when the node has confirmed it or has copied it, and shared memory when the node has not hung up.
A view is a chunk with no places. Cancelling is destroying the connection. The memory is quiet when the last `CallerMemory::Use` has ended, which would also serve a device that writes later.
What only a socket can do is in `io::SocketStream`, which `Stream::socket()` reaches. Puts do not pass this seam yet, and `Upload` still takes its own uses.

## Copy and checksum in one pass

`crc::CopyAndExtend` uses AVX-512 where there is VPCLMULQDQ, and bypasses the cache for large reads. Elsewhere it copies 16 KiB and checksums that. The method is [that of the zero-copy trials](send-and-confirm.md#figures).

| CPU-s/GB | Before | One pass | Its portable form |
| --- | --- | --- | --- |
| `local` reads, through shared memory | 0.49, 0.33, 0.39 | 0.39, 0.34, 0.33 | |
| `full`, copying, received through a buffer in the cache | 1.22, 1.14, 1.26 | 1.25, 1.22, 1.23 | 1.25, 1.24, 1.25 |

Shared memory gains about a tenth, which is within the noise, and its `read_cpu_ratio` was 0.45, 0.42 and 0.38, against 0.46, 0.38 and 0.59.

**I guessed wrongly for sockets.** I let the kernel copy to a small buffer, so that the one pass could place the bytes. `single` got slower, and a profile showed the kernel's copy from cold pages costing as much as ever, with the second copy on top.
Against receiving straight into place, in three turns at `--scale 0.15` on four cores of a very busy machine:

| CPU-s/GB | Through a buffer | Straight into place |
| --- | --- | --- |
| `single` | 0.59, 0.62, 0.56 | 0.43, 0.53, 0.53 |
| `storm` | 1.30, 1.13, 1.29 | 1.15, 1.25, 1.29 |

So sockets receive straight into place, as before. That form has not been timed on 32 cores.

## Congestion control without capabilities

A kernel whose default is BBR refuses CUBIC to a process without `CAP_NET_ADMIN`, but always allows Reno, so such a process now takes Reno. Other defaults are left alone.
On loopback, with lending, I could not show a cost to cure: `full` took 1.14, 0.93 and 0.92 CPU-s/GB with CUBIC, 0.96, 0.87 and 0.96 with Reno, and 0.98, 0.89 and 0.90 with BBR.
The choice rests on an earlier trial of copying sends, in which BBR halved the rate. It has not been timed on a capped or long link, where Reno recovers from a loss more slowly than CUBIC.

## Not done

Small reads and TLS are as they were. A small read still sets three timers, and each guarded callback is an allocation. Sessions are not resumed, and `TlsStream` copies three times on each side.
