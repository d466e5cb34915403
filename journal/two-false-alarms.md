# Two false alarms of the simulator

**The problem.** `make test-seeds` failed on two seeds at `1739568`, and in neither had Rangewell broken a promise ([simulator.md](simulator.md#two-false-alarms)). An earlier
fix of the first had been reverted, because it caught a planted bug less often.

**The choice.** The simulated sockets now tell the checks when the bytes that a program reads were written. A damaged replica excuses a drain's drop only if the
report had not reached the owner when it wrote the order. And a link queues 250 ms of bytes at most. The rest waits in the sockets, which take turns with a packet each.

**The figure.** Both seeds pass, and ten planted bugs are caught about as often as before. The new rule for drains catches four bugs in drains on every seed on which the old rule did, and on 9 more.

| Planted bug | Seeds | Fail at `1739568` | With the new rule for drains | And with bounded links |
| --- | --- | --- | --- | --- |
| The owner ignores a report of damage | 8,000 | 330 | 331 | 337 |
| A drain drops a replica without making a copy | 2,000 | 461 | 461 | 465 |
| A drain does not ask the holders that stay | 8,000 | 6 | 6 | 5 |
| A drain counts a replica that it knows to be gone | 8,000 | 25 | 33 | 34 |
| A relay's residue is taken from the bytes that it holds | 1,000 | 3 | | 3 |
| A remove does not wait for a silent holder | 1,000 | 237 | | 235 |
| A remove does not wait for relays | 1,000 | 4 | | 5 |
| A standby grants a full lease | 6,000 | 137 | | 135 |
| A missed deadline | 1,000 | 904 | | 904 |
| *Miss* from an owner that is not confirmed | 1,000 | 4 | | 4 |

The first four were made for this comparison, in `meta/node_reports.cc`, `meta/upkeep.cc` and `meta/departures.cc`. The rest are in `tests/planted/bugs.py`. Each was linked with each version of
the simulator, and run as `rangewell-sim --seeds N --max-failures N`. The rule for drains changes no seed's course. Bounded links change that of any seed in which a link fills, so those counts move a little either way.

**The drain** (seed 217301). The old rule excused a damaged replica if the check had seen it at its previous look, which had nothing to do with what the owner knew. That was too strict if a look came between
the damage and the drop, and too lenient if none did. Asking the owner what it knew would have trusted the code under test, so `check/deliveries.h` goes by the bytes.

**The link** (seed 5729). Counting a full link as an absence would have excused the miss, and so loosened the check. A real node's pulses do not wait behind 16 s of other connections' bytes, so the world was
what was wrong. Since any change gives a seed another course, its passing shows little. The story `ANodeWhoseLinkIsFullIsStillHeardByItsOwners` does more: with the bound raised to an hour it fails with the same false miss,
and so does seed 5729, with its old trace.
