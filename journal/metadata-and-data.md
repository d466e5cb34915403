# The split between metadata and data

## The problem

50,000 reads a second, each of about 80 ranges, must find their bytes in the memory of 600 hosts that evict all the time
and sometimes die. Whoever says where the bytes are can become the bottleneck, or can be out of date. Being out of date
is the dangerous one: in a trial of Mooncake Store before this project began, a restarted master lost all 64 objects,
and ranged reads that had been opened earlier then returned other objects' bytes as a success.

## How others split it

| Store | Its split | What we took from it |
| --- | --- | --- |
| Mooncake | One master allocates, leases and evicts. Clients read raw addresses | Keep data away from the master. Don't let a timer be all that guards reused memory |
| 3FS | Stateless servers over FoundationDB. A file's layout is resolved when it is opened | Resolve once, and borrow consensus |
| CliqueMap | Clients find entries for themselves, and check what they get | Stale knowledge should cost only a retry |
| GFS | Names are durable. Locations are not, and are relearned from the servers | The same |
| Owl | Trackers tell peers whom to pull from | The same, for crowds only |

## What we chose

A read names a 128-bit version, and the node maps that to memory or refuses. Nodes allocate and evict for themselves.
Meta servers keep locations and checksums in memory only. The ledger has one small record for each key. None of the other
splits was built, so this entry has no comparison, only what the choice turned out to cost and to give.

- A warm read makes no lookup, and a cold one makes one. On `kestrel` that is 0.72 lookups a read: with 38,000 live keys
  and 83 reads a second at each client, most keys are not read again by the same client within a lease.
- On `storm`'s data the two ways of avoiding ranges are measured in [baseline.md](baseline.md).
- The price is paid by removes. A client with a lease never asks again, so a remove must reach every node that a lease
  could name, or wait 11 s.

## Decisions inside it

**One transfer to a connection.** Interleaving transfers on one connection needs a frame header before every chunk, so
the receiver cannot know where bytes go until it has read the header, and a cancelled transfer must still be drained. With a
connection each, the reader posts its scatter list before the first byte arrives, and cancelling is a reset, which also frees
the node's pin. The price is connections: one for each transfer in flight, and an idle one for each node lately used.
Multiplexing was not built.

**Callbacks, not coroutines.** The plan was Asio coroutines. But the simulator has to own every wait, and a process that it
crashes has to vanish in the middle of any of them. Objects that own their timers and streams do that by being destroyed.
Asio stayed, behind `io::Loop`, [for a time](event-loop.md).

**The standby has no checksums.** They are nearly all of the metadata. A placement may come without them, and the client
then gets them from a holder and checks them against the ledger's digest. The same path serves a new owner that has not
fetched them yet, so there is one mechanism and not two.

**A put waits for the standby**, for at most 50 ms. Otherwise an object acknowledged just before its owner died would be
unreadable until the takeover, 2.5 s later.
