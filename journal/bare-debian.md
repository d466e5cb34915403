# The wheel on a bare Debian, and trying to break the last fixes

A model that had written none of the code did both, on two to four cores of a busy machine.

## A bare Debian 12

Each root came from `debootstrap --variant=minbase`, with CA certificates. The wheel is of `3306d02a`, and was built outside the root. That took 27 core-minutes, and gave 19.8 MB.

| Added to the root | Tried | Result |
| --- | --- | --- |
| `python3`, `python3-venv`, and a user who is not root | The wheel, "Try it" and its table, the status page, the Python example | They work, with the corrections below. The root had no terminal, so `clear` only asked for `--yes` |
| The same | `pip install .` | It fetched its compiler and configured. We stopped it at about step 29 of 332 |
| `git`, `make` | `make demo` at `5d6de63d`, as root | It installed and configured. We stopped it at step 109 of 331, so the demo did not run |

The documents misled in three places, which are corrected:

- They began with `pip install`, but a bare Debian has `pip` only in a virtual environment.
- The Python example failed after the install, since nothing had installed NumPy.
- `up --disk-size` stood among the commands for a running pool, where it is refused.

## Faults

These ran on real processes, first on the fixes' branches merged together, and then on `0c99bb35`.

| What was done | Checked | Result |
| --- | --- | --- |
| Under load, nodes stopped in three ways, and started with disks that were swapped, cloned, old or left out. Some were forgotten, or started twice, or while no meta server ran | Every byte; nothing removed, replaced or expired is read | Five runs, with 39,000 puts, 13,000 removes and 24,000 hits: nothing wrong |
| Disks shuffled among nodes that kept their memory | Also that nothing is lost | 30 shuffles: nothing wrong |
| A sleeper, a forgotten node and changes, and then a ledger that was wiped, restored or left alone | Nothing returns, and only what the documents allow is lost | 15 pools: nothing wrong |
| Eight writers of 3 or 5 MiB on nodes of 16 MiB, with faults and without | As in the first row; a *busy* put stores nothing | 13,000 puts: nothing wrong |
| A namespace at 95% of its quota, under pauses, restarts and drains | Nothing is evicted | [A loss](#a-drain-evicts-under-a-quota) |
| A node with its disks, and old copies of them | Nothing is lost | [A loss](#an-old-copy-empties-the-disk-beside-it) |

No call hung. In two runs a call ended over 50 ms late, by 67 and 226 ms. Twelve pools and two builds then shared two cores.

The first nine runs had their ledgers on the machine's disk, and most of them failed in the same minute. The four whose logs we read said `database is locked`, while I/O pressure stood at 60% and 4.8 GB were dirty.
Seven of those seeds were run again on tmpfs, where no pool stalled. The table has only runs on tmpfs, so it says nothing of real drives.

## A drain evicts under a quota

**Steps.** Four nodes and two meta servers hold 50 objects of 100,000 bytes, under a quota of 10 MiB. Drain a random node for 0.02 to 0.5 s, restart it with SIGTERM, and repeat. An unfinished drain leaves surplus copies for the next.

**Result.** Replicas were evicted in 18 of 640 rounds. In 9 of those, one to four whole objects went.

| Guess | Trial | Verdict |
| --- | --- | --- |
| The restarted node counts too soon | Evictions were counted before its start and after, in ten failures | No. The other nodes evicted nothing afterwards |
| Any drain does it | 587 drains that were cancelled, nearly all without surplus copies | None failed |
| It takes surplus copies | They were counted before eight failures | Each had 13 or more |
| A late meta server is enough | 17 drains with about 25 surplus copies, eight of them while one was paused | None failed |

**Cause,** since [confirmed and fixed](bugs/sum-of-different-moments.md). As a drain begins, an owner makes surplus holders members at once. They can report to the server that adds up before it has the draining node's heartbeat.
That is the [head start that is no proof](bugs/surplus-copies-counted.md).

## An old copy empties the disk beside it

**Steps.** Fill one node with two disks, and copy both. Put and remove 600 keys, wait 35 s, and do that again. Restart the node with SIGTERM, and give it all four disks.

**Result.** Of the 78 objects that were only on disk, three runs lost 0, 37 and 78.

**Cause.** `DiskTier::Adopt` keeps the copy that is read first. If that disk's label is then refused, the replica goes, though a believed disk has it too.
It could keep the copy with the later label, or both until they are judged. Seven earlier runs lost nothing. Probably the log still had every change that their copies had missed.

**Fixed** by [taking the copy with the later label](bugs/old-copy-beside-its-disk.md).
