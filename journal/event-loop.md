# An event loop of our own

## The problem

600 nodes and 600 clients share 32 cores in `fleet`, and each of their threads sleeps between any two messages. So what a
read costs is mostly the waking, with cold caches, and not the work. At 25,000 reads a second the pool used 19.9 cores, so
the full rate could not fit. `perf` was flat: two thirds in the kernel, and no function of ours over 1%.

Reading Asio's reactor beside that profile showed three costs that we paid for each read:

- `async_wait` re-arms its socket with `epoll_ctl` every time. We need it, and not `async_read`, because Asio's own calls take
  at most 64 buffers. On a socket that we dialled, re-arming also reports it writable again, which nobody asked for.
- Each `post` that follows a handler is preceded by one more `epoll_wait`. A read with a lookup makes about five such hops.
- Our timers shared one alarm, which was never moved later. So a client woke 20 or 30 ms after most reads, to find nothing due.

## Options

| | |
| --- | --- |
| Asio with `run_one_for`, and a queue of our own for hops | Cures the last two, but not the first. Not built |
| `async_receive` with `MSG_PEEK`, which Asio does not re-arm for | Trades one system call for two. Not built |
| libevent, with persistent edge-triggered events | Would cure all three. It puts one more library into every process that links the client, and its resolver does not follow the system's. Not built |
| **epoll directly** (`8dcd802`) | Built |

Each socket is registered once, edge-triggered, and remembers whether it is worth trying. `TCP_INQ` tells a read that it has
emptied the socket, so that no call is spent on hearing "not now". The next timer is `epoll_wait`'s timeout.

| `fleet --rate 25000 --seconds 16`, one run each | Cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Asio | 19.9 | 0.63 | 32 |
| epoll | 18.6 | 0.56 | 23 |

That is 6.5% of the processors, where we had guessed 10 to 15, and runs of one program differ by about 3%. `storm`, whose
threads seldom sleep, went from 1.03 to 1.08 times the floor, in one short run of each.

## Was it worth it?

Narrowly. It goes against our rule of using a library for whatever is not our own idea, and we now own about 400 more lines:
the poller, socket addresses and a thread for host names. It stayed because `fleet` turns on its last tenth of processor (see
[fleet.md](fleet.md)), and because the timers and the sends were ours already. The ledger and the status page still use Asio and
Beast, on threads of their own.

Edges can be lost, so `tests/unit/epoll_loop_test.cc` tries the ways that we know of. One difference had to be made up for.
Asio's alarm queued behind the sockets that were ready before it, and ours does not, so after a stall a stream could have been
judged silent with its bytes unread. A `Channel` now looks once more before it gives up.
