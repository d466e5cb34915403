# Drives have names in the log

This is step 3 of [doubt.md](doubt.md), in `meta/ownership/named_drives`. A model built it.

## The problem

The checkpoint waited for the labels of nodes, and knew nothing of drives. Once a node ran without one, changes left no tombstones for it, and [it had to be emptied](bugs/disk-left-out-for-two-seconds.md) when it came back.

## The design

1. A node's heartbeat has the ids of the drives that it has read.
2. The log's head refers to a list of them. Each has the hash of its last node's address, so that `forget ADDRESS` still ends the wait, and that node's run, so that an earlier run's goodbye cannot strike it off.
3. A named drive is *left out* if no node whose label counts has reported it. The checkpoint then stands still. So it does while a repaired log awaits nodes that nobody can name, since it has lost their drives' names too.
4. A drive is struck off when its node is drained or stops with nothing on it, when it is forgotten, or when the base passes the moment at which this owner first missed it.
5. `status` names a drive that has been left out for 5 s.

All this only ever holds the checkpoint back, which is safe wherever that stands. So a mistake here can cost a disk or some speed, but cannot revive an object.

| Other option | Why not |
| --- | --- |
| A longer grace | A timer would still destroy |
| The ids in the head | It is written with every entry: 19 KB for 600 nodes with four drives each |
| Only their count and sum in the head | A new owner could not tell a drive that was added from one that is missing |
| Name only drives that have replicas, as first designed | A drive's first objects would be unprotected until two more heartbeats. The price is that an empty drive is awaited too, after a crash |
| Ids as single numbers, which `217af9ec` ignores | It takes only 64 numbers in a message |

## Traps

- **`217af9ec` refuses a heartbeat with an unknown field that has a length.** So a server says that it takes these, and a stream's first heartbeat names no drives. They count as left out meanwhile.
- **That release also sweeps the new list away.** A head whose list of drives is missing does not count as damaged. So drives are sure to be awaited only once every server is upgraded.
- **A node that is not attached** may have brought other drives than those whose label it last reported. It stops the checkpoint too.
- **The 15 s between checkpoints** do not delay the naming, which is looked at every second, and with each new view. A test on real processes filled a new drive and left it out within one second.

## The cost

A drive that is replaced or reformatted without a drain makes puts wait for the ledger after the next takeover, as an absent node does, until `forget absent` or until the log turns over.
Each start of a node with disks writes one more list, of about 30 bytes for each drive in the pool. Neither was timed.

## What is left

A copy of a drive has the original's id, and the pool never hears that it was made. While the original runs, the checkpoint passes the copy's label after about 15 s.
Keeping the checkpoint 35 s behind was tried, in three lines. A copy of 27 s was then served on all four seeds, through a takeover too. But that only moves the limit, and every put then waits for the ledger for 35 s after each takeover, against another promise.
It also made eight runs of two stories fail, which expect no tombstone, or no belief, after 30 s. It was undone.

Holding such a copy, and not emptying it, was weighed too. Changes since its label have left no tombstones, so nothing could ever prove it sound, and an order to serve it would bring removed objects back with a sound ledger. The pool must instead know of a drive while it is away, as it now does [at an upgrade](bugs/drive-left-out-at-the-upgrade.md) and [beside a clone](bugs/clone-hides-its-original.md).
