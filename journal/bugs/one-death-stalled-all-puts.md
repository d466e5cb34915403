# Among a million objects, one node's death stopped all puts for 20 s

**Found by** a tester, a model, on real processes: 3 nodes, 2 meta servers and 1.2 million objects. From about 12 s after one kill, every put of a new key timed out, for 20 s.

**Cause.** The owner marks each of the dead node's copies as away, and each mark is queued for the standby. A put waits for all that is queued before it. Its 0.5 s of patience began again with each of the standby's answers, so it never ran out.

**Fix.** Two rules.

1. Each wait for the standby has its own deadline, set once. A standby that misses one is dropped, and is not waited for again while it has over one answer's worth to hear.
2. Every pass over the entries takes its steps through `Catalog::InTurn`, which waits for the standby while that has 1,024 changes or more to hear.

| Option | Outcome |
| --- | --- |
| The deadline alone | Puts go on, but each death drops the standby, so a takeover just then is cold |
| A second queue for changes that nobody waits for | Each kind of change needs an argument that it may be overtaken. An erased entry may not be, and passes erase many. Not built |
| **Pausing the passes** | One queue, so the mirror's order is as before |

Inventories are not paused. One message feeds all of a server's shards, whose standbys differ. If one outruns a standby, the first rule applies.

**Test.** In `ANodesDeathCostsAPutAFewRoundTripsAndItsReturnOnlyThePatience`, with 30,000 objects, a put waited for 20 round trips to the standby before, after the death and after the return.

**Cost.** A pass goes no faster than the standby takes its changes. A standby that is over 0.5 s behind is now dropped even if it keeps answering, and a takeover is cold until it is named again.

**On real processes,** by the tester's script, once, on a busy machine: none of 3,400 puts failed, and the slowest took 0.24 s.
