# Hosts with capped links, on one machine

The headline benchmark needs 120 hosts whose links are the bottleneck, `crowd` needs 400 and `fleet` 600, and several
runs must be able to share a machine. The code is `bench/pool/network.cc`.

## A switch that routes

The first plan was a bridge. On a bridge every host keeps a neighbour entry for every other, and all namespaces share
one table: 600 hosts need 360,000 entries, against 1,024 by Linux's default. Raising the limit changes the whole
machine, and permanent entries would mean installing all 360,000. So the switch is a namespace that routes. Each host
knows one neighbour and the switch knows each host once: 1,200 permanent entries, and no ARP at all. The bridge was
not built.

The namespaces have no names. They are held by file descriptors and processes, so they vanish however a run ends, and
two runs can use the same addresses. 400 hosts take 0.37 s to make and 0.15 s to cap; a trial before the design, on
a bridge, had taken 9 s.

Uncapped hosts cost nothing that we could see. `fleet --scale 0.2` used 2.74 cores in clients and 1.87 in nodes with a
host each, and 2.72 and 1.87 with `--loopback` (one run each, on a shared machine).

## The cap

`tbf` on both ends of each veth, with a burst of 16,000 bytes at 100 Mbit/s. One TCP stream gets 95.2-95.6 Mbit/s.

- **Segments are batched to half the burst.** `tbf` cuts a larger batch into single packets and times each.
- **The queue holds 50 ms.** This is a choice, not a measurement. A real 100 Gbit/s port buffers a few milliseconds, but
  that is tens of thousands of packets. The model shrinks bytes and not packets, so the same few milliseconds would be
  about 30 packets, and three fresh connections would overflow it. 50 ms is about 400. The cost is that a sender which
  fills the queue delays everyone behind it by that much: the first `mixed` run had small reads at a p99 of 130 ms
  beside bulk, against 0.9 ms alone.
- **Meta servers and etcd are not capped**, since a lookup is not a thousand times smaller in the model. The lookups
  still cross the reader's capped link at their full size, which counts against us.

## Cutting off a server but not its neighbours

A node and its host's clients share an address, so taking the link down would hit both. A rule on the node's port
misses the connections that the node opens itself, to meta servers and other nodes. Servers therefore run in a group of
their own, and nftables drops that group's packets. A closed socket no longer has an owner, so the rule also remembers
each connection that it has dropped from. A cut takes 12 ms to install, and there are no rules until then.

## Keeping the generator out of the waits

The first replay of 400 MB objects fell 2 s behind (`generator_lag_p99_ms` 1,968). Buffers came from free lists by
size, so the run kept faulting in fresh pages. With one arena per process, faulted in before the clock starts, the same
file lagged 3 ms. Both runs shared the machine with builds.
