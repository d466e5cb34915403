# A node is what it says it is

Seats have since gone: see [new-runs.md](new-runs.md).

**The problem.** Servers agreed on nodes only while they saw them at the same source address: see [two-source-addresses.md](bugs/two-source-addresses.md).
The source had been added for one case. A clone of a running machine has the original's boot id and network namespace. A node there that listens on 0.0.0.0, with the original's `--advertise`, has its seat, and would prove it dead.

| Option | Outcome |
| --- | --- |
| The node states a host, and names without one match any | Matching is then not transitive while two releases run, which is the same bug again |
| Put the machine's addresses in the seat | Every seat would change at the upgrade, and whenever an interface comes or goes. Each change leaves an absent node in the logs |
| Refuse a new run while the old one's stream is open | The clone still gets in while the original is cut off |
| **Address and seat alone. A new run from another source is admitted once it has answered at its address** | Chosen. What a server observes can delay a node, but never decides who it is. Without that wait, the story `ANodeOnACloneOfARunningMachineIsNoRestart` gives false misses |

A clone is still taken for a restart if it does answer at the address, or comes from the original's source address, or reaches a server that has run for 10 s and still knows nothing of the original: see [clone-before-the-logs.md](bugs/clone-before-the-logs.md).
The original is then [ousted](bugs/restore-believes-stale-kept-memory.md), and holds its objects when it returns: `ANodeWhoseCloneHasPassedForItsRestartHoldsItsObjects`.
It could still serve them for the rest of its lease. So a new run now also waits while the earlier one's stream is open. If that ended in silence, one from another source waits until 11 s after its last heartbeat.
At first one from the same source did too. But a tester, which was a model, showed that a hung node which a watchdog restarts was then kept out for 7 s, and that about 25 reads failed. That part was undone: `AHungNodeThatIsRestartedDoesNotWait`.
Holding up every change in place of the new run was weighed, but puts would wait too. `OneThatTakesTheAddressWaitsForTheOriginalsLease` fails on all four seeds without the wait.

Two runs are left. In one, a node crashes and restarts, and must be let in. In the other, a clone dials, and the original's stream has been reset, or the server is new, or the original is silent and has the same source. The server gets the same inputs, and lets it in: `ButItStillDoesNotIfTheOriginalsStreamWasReset`.
Only a wait of 11 s after every crash would close that. Nor does the wait cover a lease that the standby's polls have renewed.

**Old ledgers and old servers.** A list that names a node twice now gives one node with two runs. The earlier run is truly dead, so it may count towards closing a view, and the node's next view ends all its absences.
Names still carry the host, since a server of `217af9ec` would otherwise make a twin at every restart. If such an owner feeds two numbers for one node, the standby merges their copies, and does not count that node as known.

## What else is matched, and by what

| What | By | Verdict |
| --- | --- | --- |
| A node in `Heard` | A hash of its address and seat | It was shared by twins, and is now unique |
| A run | A random number, which kept memory carries on | Sound. But which run was the *latest* was inferred from the order of absences: see [kept-memory-of-a-stale-run.md](bugs/kept-memory-of-a-stale-run.md) |
| A pool, a member, a term | Random numbers | Sound |
| A reader's or writer's node | Source addresses at one server | It only chooses among right answers |
| A node that is replaced, and a view's server that has moved on | Another process answers at the advertised address | Left as it is. It closes a view sooner, which is wrong only if two live processes answer at one address on two sides of a partition |
