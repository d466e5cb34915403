# Cheaper puts: one lent copy, and where small puts spend their time

**Nothing here is switched on or in the tree.** Puts work as before, no node forwards one, and they do not pass [the transport seam](transport.md).
Both trials are in the history, merged without effect: "Trial: let a dialer's stream lend", and "Trial: switches and timers for small puts" (`72c65c5d`), whose `trial.sh` made the figures on 32 cores.
Those are single runs of 1 to 3 s on a virtual machine with 32 EPYC cores, whose host was shared: its processors waited for 3 to 201 s in each turn of 27 to 77 s. No answer of `write` or `local` was wrong. The fills of `many` were cut short, and not checked.

## Large puts

### The roofline

A throw-away program moved two replicas by each route, over loopback, with three writers on four cores of a busy machine.

| Route | CPU-s/GB, three turns |
| --- | --- |
| **The writer has no node** | |
| It sends to each, as today | 1.16, 0.87, 0.88 |
| A chain, whose first node lends its pages | 0.83, 0.91, 0.83 |
| It makes a copy for each socket, and lends that | 0.88, 0.82, 0.87 |
| It makes one copy, and lends it to both | 0.67, 0.63, 0.69 |
| The floor: it lends the caller's pages, which a library may not, and makes no checksum | 0.57, 0.53, 0.61 |
| **The writer has a node** | |
| Shared memory and a socket, as today | 0.74, 0.77, 0.64 |
| The same, with copy and checksum in one pass | 0.69, 0.61, 0.63 |
| That, and the socket is lent a further copy | 0.52, 0.56, 0.53 |
| That, but the socket is lent the memory shared with the node | 0.47, 0.46, 0.42 |
| The writer's node forwards | 0.47, 0.46, 0.52 |

### What was built, and why not forwarding

Forwarding by the writer's own node cannot help `write`, whose writers have none, or `local`, which has one replica. It also has [a chain's troubles](replica-writes.md) with trust, blame and withdrawal.
A copy that the writer lends comes within about a tenth of it, and helps every writer. So the trial has that instead, and forwarding was not built.

- `SendRing`: a put of 16 MiB or more passes through up to 4 MiB of its own, which are lent to all its sockets. A byte is overwritten only when each node has acknowledged it.
  An upload that has waited too long for a slower one leaves the ring, and copies for itself.
- `OutgoingObject` and `Transport::Send` put uploads on the seam.
- The writer copies to shared memory and checksums the copy. The node copies out and checksums in one pass.

| `write --seconds 2.5 --rounds 1` | CPU-s/GB | Floor | Over the floor (target 1.2) | Uploads that left the ring |
| --- | --- | --- | --- | --- |
| Ring off | 2.50, 2.33 | 1.20, 1.17 | 2.07, 1.98 | |
| 4 MiB | 2.23, 2.02 | 1.19, 1.16 | 1.88, 1.75 | 123, 116 |
| 2 MiB | 2.02 | 1.18 | 1.72 | 65 |

| `local --scale 0.25 --seconds 1 --rounds 1` | Puts' CPU-s/GB | Through sockets | `put_cpu_ratio` (target 0.7) |
| --- | --- | --- | --- |
| All off | 0.50 | 0.61 | 0.82 |
| Only the node's one pass | 0.42 | 0.49 | 0.85 |
| Only the writer's change, and the ring for sockets | 0.37 | 0.69 | 0.54 |
| Both | 0.34 | 0.70 | 0.48 |
| Both, and the ring for sockets | 0.45 | 0.63 | 0.72 |

The ring takes 11 to 13% off `write`, where the prototype promised a quarter or more. The last two rows of `local` run the same code through shared memory, so its noise is as large as its gains.
**Neither target is shown to be met.** `slice`, TLS, Python, asyncio and the command line were not timed.

A wrong turn: the first timings showed no gain because the ring was never used. A dialer's handshake layer did not pass `HowToLend` on, which a profile showed.

### Before it can go in

- Take out its `getenv` switches, rebase it, and give the ring tests of its own. It has not run under a sanitizer, nor through the unit and cluster tests.
- `AParentOutlivesItsChildren/2` failed with it, the only story that did. The cause is not known.
- By reading, `WriteHandler::Receive` can skip an acknowledgement when a write crosses a step and then waits for room, which could stall a windowed writer. The trial fixes that. No test has shown it.

## Small puts

This is the fill of `many --objects 1000000`, for 3 s from 1.5 s in, with 2,048 puts in flight. At 100,000 a second, 32 cores allow 320 µs for a put, and 80 of those at the meta servers.

| One change | Puts a second | µs for a put: client, nodes, meta servers |
| --- | --- | --- |
| None | 40,800 (under a profiler), 41,600, 42,200 | 175, 217, 142 |
| No replica logs | 41,900, 43,800 | 174, 200, 139 |
| Channels flush only once a millisecond | 41,700, 41,100 | 176, 219, 134 |
| Every loop takes at most one turn in 0.5 ms | 43,700 | 168, 210, 142 |
| The same, in 1 ms | 47,300, 46,400 | 150, 199, 131 |
| jemalloc in every process | 48,700, 45,700 | 150, 191, 122 |
| Those last two together | 68,500 | 102, 151, 97 |
| 1,000 in flight | 43,400 | 171, 214, 140 |
| 8,192 in flight | 54,400 | 142, 170, 107 |

The 68,500 are far more than the two gains apart would give, and came from one run. A quieter moment on the host may explain them.

- Of a put's 49 ms, about 1.5 pass before it starts, 6 in placing, 11 in uploading and 30 in the commit. So the commit's rounds are the place to begin.
- A meta server spends 48% in the kernel, with 14% in one unlock that we take for waking others. The index's tree takes 5%, and the allocator 10%.
- **A wrong guess:** a million objects keep only 1,000 puts in flight, and [the earlier 61,000](small-puts-in-batches.md) had 2,048, so that seemed to explain the fall to 41,000. It does not: both give the same rate.
  The old build was not run here, so a regression is neither shown nor ruled out.

The one failed put of [the last figures](round-figures-06aa7d1.md) is still unexplained. Nothing was done for `bytes_per_object`, and neither 5 nor 30 million objects were run.
