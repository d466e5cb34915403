# After a node's death, removes waited until a rolling restart was over

**Found by** a tester, a model, on real processes. One node was killed, and five meta servers were restarted about 9 s apart. Removes of that node's keys took 55 s, and 11 s without the restarts.

**Cause.** `Closings::HasRunOut` had one time for all the servers of a view that had left the map, and set it again at each departure, even of a server that had long since read the next view.

**Fix.** Each server has its own time, set once: when it was seen to have read the next view, or else when it was seen to have left. One that has read the next view neither grants nor polls under the old one, so it also needs no closing.
One that left without having read it may still poll, and is waited for as before. The rule is in the model of the membership.

**Test.** `ARemoveWaitsOnlyForTheLeaseOfAHolderThatHasDied` failed on 4 seeds of 4 before.

**Cost.** None. These times are in each server's memory, so a keeper that has just started counts from when it first saw the view.

**On real processes,** by the tester's script, once, on a busy machine: the 20 removes took 11.4 s.
