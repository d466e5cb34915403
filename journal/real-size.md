# Large puts, and what a byte costs at real size

**The problem.** `full` reads the same 32 objects and puts nothing, so it hid what real traffic costs. On `slice`, `1b230a6`
took 0.60 CPU-s/GB where the floor took 0.36, and its median put took 96 ms where the floor's took 24.

**The choice.** A large put sends each replica from a thread of its own, and a node wakes once for each step of a fast upload
instead of for each packet. A put of 126 MB on an idle pool went from 73 ms to 33. A put still copies its bytes into the
socket, though the floor does not. **That is the largest known reason why the targets for processor time are missed:**
[docs/performance.md](earlier-performance.md#at-real-size) has them all.

## The floor

It now tries sending with `vmsplice` and with a copy while it warms up, and keeps the faster. At real size it always chose
`vmsplice`, by about 1.45 to 1, for puts as well as reads. So its ratios can't be compared with those from before this change.

## Puts

Two-replica puts of 126 MB, one at a time, on six uncapped hosts. One run of each, in this order
(`bench/results/real-size-trials.jsonl`):

| | Put p50, ms | Cores in the client | In the nodes |
| --- | --- | --- | --- |
| One thread checksums and sends both replicas | 72.7 | 0.61 | 0.51 |
| A thread for each replica | 33.9 | 0.52 | 0.43 |
| And the node wakes once for each step | **32.7** | 0.52 | **0.33** |
| And no send window | 35.6 | 0.52 | 0.33 |

- **I first blamed the send window,** and was wrong: with it off, puts on `slice` still took 84 to 128 ms. The writer's one
  thread was simply busy all that time.
- **Threads** (`client/replica_upload`). Whichever is ahead computes the checksums. The hard part is the promise that the
  caller's memory is not touched after the call returns, so the other thread sends only under a lock that the put can revoke.
  `tests/cluster/test_large_puts.py` unmaps the memory after each of 300 timeouts, and fails if the revoking is taken out.
- **Steps.** A node is faster than its writer, so it slept after every packet, was woken for the next, and sent a receipt
  for each. The writer now says that it pauses only at multiples of a step, which takes about 0.2 ms to send, and the node sets
  `SO_RCVLOWAT` to the rest of the step. On a slow link a step is smaller than a packet, and nothing is set.
- A put's batches went from 256 to 512 KiB, and an object of 16 MiB or more has a running checksum every 4 KiB instead of every
  1 KiB. Neither was measured alone.

## What was not built

**Sending a put without a copy.** After a put has timed out, the kernel would still hold the caller's pages, in a queue of the
link or in the socket of a stalled node on the same machine. Whatever the caller wrote there next would be sent. That breaks a
promise, and no close of the socket takes the pages back. `MSG_ZEROCOPY` does say when they are free, and may be the answer on
real network cards, but between namespaces of one machine it copies anyway, so it could not be measured.

**A chain of replicas** was tried again, and gained nothing: [replica-writes.md](replica-writes.md#again-at-real-size).

## Where the rest goes

A profile of `slice` with all of the above, but before shared memory, on a machine where it took 0.54 CPU-s/GB, or 7.0 cores:

| Cores | On | Does the floor pay it? |
| --- | --- | --- |
| 1.9 | Clients receiving: the copy 1.0, and TCP | Yes |
| 1.7 | Nodes sending without a copy, nearly all of it TCP and the virtual links | Yes |
| 1.3 | Clients sending puts: the copy 0.3, getting and clearing the kernel's pages, and TCP | Only TCP's part |
| 0.5 | Nodes receiving puts | Yes |
| 0.6 | Checksums | No |
| 0.3 | etcd and the meta servers, which in a real pool serve 50 times as many hosts | No |
| 0.7 | Everything else in clients and nodes | Little of it |

Eight client processes a host ran with the default settings throughout.

## The final measurement ran on a slower machine

It had the same kind of processor, but everything that moves memory took longer there: `1b230a6` took 1.3 to 1.55 CPU-s/GB on
`slice` instead of 0.60, and the floor 0.44 to 0.51 instead of 0.36. Rangewell suffers more from that than the floor does,
before and after, and I did not find out why, because that machine could not be profiled. At twice the rate, and with TLS, it
ran out of processors. On the faster machine TLS had a p99 of 38 ms and no failure, in one run of 8 s.

At twice the rate about 7,000 calls in each run were counted as late. That is very likely the benchmark's doing. It checks
answers only on idle cores, so with none idle it runs out of buffers and makes its calls after their deadlines. The field that
shows this, `generator_lag_p99_ms`, was not kept from those runs. But a small `slice` squeezed onto two cores had 848 late calls
of 1,777, and its p99 of 2,735 ms was all the generator's lag.

To repeat it: `sudo build/bin/rangewell-bench slice --against floor`, and the other commands in `docs/performance.md`.
