# Drives that are swapped, or do not answer

## The problem

Testers showed that a node guessed about its drives in two ways. It [took one for another](bugs/disk-known-by-a-counter.md), and it [took silence for damage](bugs/failed-read-taken-for-damage.md).

## Which drive is it

| Option | Outcome |
| --- | --- |
| Keep the counter from starting again | Two copies of a drive still count alike. Not built |
| A random id in each label, which kept memory names | Safe, but a drive whose last label failed is [judged by a stale one](bugs/full-drive-emptied.md). Not built |
| **Kept memory has each drive's last label whole** | **Chosen** |

The kept label names listings by their random ids, and the run before held each of them as it stopped. So a wrong match could revive nothing. It could only hide what another node had saved since, which is why labels now say which run wrote them.

No field was added for a drive's lasting id. The labels of 217af9ec have a random `log_id`, which changes only when the drive starts empty, and is now `DiskLog::id`. A clone has its original's, as it would with any id on the drive.
Both formats keep their version, since a reader that ignores the new fields is as correct as it was.

## A drive that does not answer

| Option | Outcome |
| --- | --- |
| Refuse reads, and tell the owners nothing | A dead drive's keys could be neither read nor put, and would never be repaired. Not built |
| A state for each replica, and a message that offers one back | A second way to be judged, in the protocol. Not built |
| **Report its replicas as failed, keep their listings, and come back as a node with kept memory and another disk does** | **Chosen.** Owners need no change |

The listings and the shards' state at that moment are just a label, so [the argument for disks](disk-restarts.md#who-remembers-what-a-disk-may-hold) holds. The drive's last durable label is no later, and holds the checkpoint.
A scan that ends after the node has started takes the same road.

Those replicas come back while readers run. So the node ends its leases first, and a read that had looked at the lease before that is refused by the drive's log. The drives that were judged earlier must not be judged again by their old labels.

**A bad block** must not hold a whole drive, nor keep its object *unavailable* for ever. A failed read is tried four times a second, each time beside a read of a label. It counts as damage after 40 failures in a row at which a label could be read.
That is a judgement: a volume that lacks one of its devices for over 10 s, but not the one with the labels, loses what is asked for there, or at a start what is listed there. A file that is cut short is damaged at once.

**Left open.** A dead drive holds the checkpoint until its node is started without it.
