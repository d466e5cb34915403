# Distance and sick nodes, on one machine

Every benchmark ran on a flat, healthy network, so none showed what six real machines did: with holders at different
distances, a put took twenty times as long as bare TCP. To see that on one machine we needed delay, loss and scarce
processors, on a kernel without `netem`. We hold packets in a process of our own behind a TUN device
(`bench/pool/delay_line.cc`). With it, `zones` shows the same trouble at `1b230a6`: a put to the far zone takes 5.8 s, and bare TCP 0.85.
The results for that commit are in [estimates-for-each-peer.md](estimates-for-each-peer.md).

## Delay

Debian's `wirefilter` needs two tap devices, a bridge and two processes for each host, and delays a link rather than a
pair of hosts. We did not try it. Our switch already routes, so one rule for each host sends its packets to a TUN device,
and a thread writes them back when they are due. The device takes batches of TCP segments whole. Jitter is drawn for each packet, but a
packet is never due before the one ahead of it between the same two hosts.

The first version slept until each packet was due. That was wrong by more than the short round trip itself, even on a quiet machine: a round trip
has four wakings of that thread, and each takes tens of microseconds in a virtual machine. The thread now tracks the
median of its own lateness, and counts that as part of the delay.

| Median round trip of one byte over TCP, in ms | Asked for, with mean jitter | Sleeping until due | Counting the wakings |
| --- | --- | --- | --- |
| Inside a zone | 0.22 | 0.46-0.50 | 0.37-0.40 |
| Between zones | 4.4 | 4.66-4.88 | 4.56-4.68 |

The first of those two columns is one short run, and the second is two full runs on another machine of the same kind. We
think that what is left is the waking of the two programs that exchange the byte, which a real host has too, but did not measure that apart. Spinning
would have cost a core for each thread. `rangewell-bench zones` prints the round trips that it met.

Distances hold during the set-up too, although caps do not. A client keeps the least round trip that it has seen, and would have
remembered one that no longer existed.

## Loss

nftables drops packets as they arrive, at both ends of the link. While it does, the link carries one segment at a time. Otherwise a
drop would take a batch of five, which TCP recovers from differently.

## A twentieth of a core

A quota was the obvious way, but in the 1:1000 model a node uses about 0.03 cores, so a quota of 0.05 would hardly touch it.
A real node needs far more than that. So a starved node runs for 5 ms of every 100, which is what a quota does to a process that wants a whole core.

## What `limp` got wrong at first

To have long reads of objects on the sick nodes, their hosts first stored four large objects each at the end of the set-up. Placement then
found those nodes ahead of the others and sent them almost no puts: two of the three had none before their fault. The puts' p99 looked fine, at 1.2
times the usual for the slow link. With one large object from every host, stored earlier, it is 2 to 17 times the usual.

That figure is still unsteady, for a reason that is real. A sick node gets 2% of all puts, so the p99 depends on whether it goes on getting
more than half of its share.

## `starved` needs a machine that can run `fleet`

On 32 AMD cores, `fleet` at `1b230a6` takes 29 of them and fails before anything is confined, so the full `starved` measures nothing there.
Look at `by_phase`, and use `--scale 0.5` if the first phase is not healthy.

At half size the first phase is healthy. These are single runs of `rangewell-bench starved --scale 0.5 --seconds 24` on a quiet machine
(`bench/results/starved-half-*.json`):

| | Cores in use, and given | `goodput_share` | `late` | `recovery_s` |
| --- | --- | --- | --- | --- |
| `1b230a6` | 11.9, 8 | 0.88 | 10,797 | 0.25 |
| `06588ef`, the first version of the scheduler | 14.0, 10 | 0.83 | 1,345 | 0.25 |

One thing may count against the system here. This kernel shares processors out by session, and a process of up to 20 clients is one session,
with the weight of a single node. The clients' threads may therefore bear most of the shortage. We did not test that, and left it as `fleet` has it.
