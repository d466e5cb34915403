# A node keeps its memory through a restart

## The problem

Six full nodes of 128 MiB were each stopped with SIGTERM and started again, in turn. 94% of the objects were lost. A full pool has shed most of its spares, so each node took last copies along,
and it cannot be drained, since copies never evict. Every upgrade thus emptied the cache, or needed a spare host.

Three things constrain the answer. Slabs are sealed against every new way of writing them, so that a client which maps one cannot change it, and the successor cannot either. Such memory has no name, and lasts
only while a process has its descriptor. And a host has no room for a node's memory twice.

## Who holds the memory

| Design | Outcome |
| --- | --- |
| Slabs as named files in tmpfs, mapped again for writing | No copy at all. But a tmpfs file cannot be sealed, so a client of the node's user could write the arena. `/dev/shm` is half of a host by default, a crash leaves the files behind, and they can be copied. Not built |
| Copy to files at the stop, and back at the start | Keeps the seals, at two copies: see the next table. Not built |
| systemd's store of descriptors | Only for systemd, so Kubernetes and `up` would need a second mechanism. Not built |
| The node starts a holder as it stops | No process in between. But that holder dies with a pod, and with a unit's control group. Not built |
| **A process of its own, `rangewell custodian`** | **Chosen.** It is the same under all three: a second DaemonSet, a second unit, or one more child of `up`. It frees what nobody comes for |

It was called the keeper for an hour, until the documents had that word in two senses.

The custodian holds one socket, in which the node has queued its descriptors. Reading that empties it, so "taken only once" needs no rule, and no copy can be made. The custodian knows nothing of the format, and so need never be upgraded.

The pool takes a node for dead once another has bound its port, and then logs no tombstones for it. So a deposit must not outlive such a run. Asking the custodian for it would not do: a node without the flag would not ask, and one whose custodian is paused gives up.
The deposit therefore has a listening socket of its own, named after the port. Every node connects there as it starts, and the first connection ends the deposit. A run by a third user slips through that,
so an owner also resets a node with kept replicas if its log names another run in that seat. Leaving the port itself bound would have been airtight, but would keep any other program off it, with no hint why.

## When the memory is copied

The first plan was to copy each slab before serving, and the guess was 3 to 5 GiB/s for each core. A test program copied 8 GiB from one set of `memfd`s to another, closing each as it went, on a busy virtual machine:

| Threads, and pages | GiB/s | 32 GiB would take |
| --- | --- | --- |
| 1, huge | 0.8 and 1.0 | 31 to 40 s |
| 4, huge | 0.7 to 2.1, in six runs | 16 to 49 s |
| 4, small | 2.5 | 13 s |

The target is 5 s. So the successor maps the old slabs read-only, in their old places, and serves at once. A thread copies one slab at a time, and `mremap` swaps the copy in under the readers. That also moves the charge to the new control group.

A sealed slab's memory is freed only as a whole, so puts into a full node cannot outrun that thread, whatever the design. It takes the emptiest slab first. A put waits 200 ms for it, and is then refused as busy, and goes to another node.
Copying on demand in a put's own thread would stall reads for a quarter of a second. Mapping the old slabs privately would take puts at once, but would need every writer stopped for the swap.
A node that shares no memory could leave its slabs unsealed and never copy. That is a third path, and leaves 200 GB charged to a pod that has gone.

Clients are never shown a frozen slab. So every mapping that a client has from before is of memory that never changes again, and the new memory has an audience only from today's tokens.

If the settings give slabs of another size, or too few, the objects are copied before the node serves. New pages are allocated in the order of the old memory. In the order of the objects, one old slab of small objects could touch 4,096 new huge pages.

## What the pool sees

The node keeps its incarnation, marks and allegiance, and has no lease. That is a pause, whose rules were already checked. Four things were added:

- **Repairs wait 60 s.** A pod takes tens of seconds to be replaced. The wait ends as soon as any node comes up at the address. The simulator found that: a host rebooted during a restart, and its repairs were a minute late.
- **Its leases are not waited out.** A goodbye lets every server strike the node off. That would be wrong here, since a server that does not hear the successor could later own a shard on which it has a lease. So only an owner that had the node attached
  makes it absent, and only once the current view lacks it. That takes 3 s, and so a quick restart logs no view at all.
- **Misses still wait for a lease.** An absent node used to have been silent for one. The simulator got a miss 6 s into a restart, from a server that had just started and whose reader was refused at the port. The log now says which absences are of this kind.
- **Readers wait up to 5 s.** They used to give up on a holder that is down after 130 ms, and the first rolling restart under load failed a read with a timeout of a minute.

Replicas that were not yet committed are dropped, and reported as failures. Keeping the prepared ones would save a put now and then, and add a stage to the format.

A restart with another `--pool` used to move a node. It still does, but only after 10 s in which every server named is a stranger, or 60 s if some are silent. The one server that answers may have the wrong ledger.

## Figures

All are from four cores of a virtual machine whose other cores, and at times these, were overloaded. None is from a quiet one.

| Run | Result |
| --- | --- |
| The six nodes above | 702 of 702 objects kept. The six restarts took 1.8 s |
| `bench/scaling/one_restart.py`, a full node of 32 GiB, once | 0.41 s from SIGTERM to a read. The copy then took 77 s, in which none of 868 puts of 16 MiB was refused |
| The same with 2 GiB, three times | 0.17 to 0.33 s away. 6 of 155 puts were refused during the copies |
| The same with 200,000 objects of 2 KB, three times | 4.4 to 4.9 s away: in a further run 0.5 s went to writing the index, 2.4 s to reading it, and 1.6 s to the inventory |
| `rangewell-bench upgrade --no-idle --hosts 8 --scale 0.5 --node-bytes 30MB --seconds 15` | 809 of 809 kept, and 0.15% of reads failed |
| `upgrade --no-idle --node-bytes 40MB`, on 24 hosts | 3,527 of 3,527 kept. The cores could not carry the load, and 58% of reads failed, nearly all refused by their own clients |
| The same again, for 45 s | A node crashed as it started, and 3.7% were lost: see below |

So the time away follows the number of objects, and not their bytes.

The successor serves `/healthz` while it takes its memory back, so its port is open. In the last run a write came in just then, and took a page of a slab that was about to be adopted. The simulator cannot see that,
since it restores in one step. The store now refuses writes until the memory is back.
