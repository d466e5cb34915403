# The audit's model of recency

## The problem

The audit excused any miss in a full pool whose last replica a node had logged as `evicted` while a put was under way. So it passed `af5ea743`, whose drives overwrote objects that were being read, and whose puts evicted unsaved objects beside an idle drive.

## Options

- **Replay an exact LRU, and compare.** Not built. Clients cannot see which node or drive has an object, whether a read was served from memory, or when a save happened, so an exact replay would report evictions that are right.
- **Bound each object's distance from the front** (chosen, for drives). Everything that could be ahead of it is counted as if it went to the same drive: all that was put since its last use, and all that was ever read. One bound covers overwritten objects, crashes and unsaved evictions, since an object that memory evicts unsaved is far inside it.
  The bound must hold from each use to the next, because a use can come too late. Its price is that it says little about many nodes or drives.
- **Compare pairs** (chosen, for memory). An object is gone, and one that had been idle a second longer is still there. It needs no sizes, but only a lone node has one order.

## Runs

Violations, with seed 1 on one core of a busy machine. No other check failed in any of these runs.

| Scenario | `af5ea743` | `4b45f726`, with the drives' and the saves' fixes | `f908f040` |
| --- | --- | --- | --- |
| `read_drive` | 79 | 0 | 0 |
| `read_drive_crashes` | 2 | 0 | 0 |
| `puts_beside_drive` | 41 | 0 | 0 |
| `reads_stop` | 40 | 40: that commit has no fix for it | 0 |

## Wrong guesses

- The first `read_drive` put 8 MiB/s into 8 MiB of memory, and `af5ea743` passed it. Saves overtake the moves only while some are waiting, so it now has bursts, and four times the memory.
- The excuse for drives that fall behind first added up the puts' durations. One `put_many` then counted once for each key, and hid 34 of the 41 losses. It now counts the time during which any slow put was under way.
- The pairs first included objects that were put after the miss, which made 29 false violations. The self-test has this case and the one before.
- Once misses waited out a crashed run's lease, a busy drive had gone round by the time that a loss showed as one, and the model would have excused it. It now dates a loss from when the key became *unavailable*.
