# Reads are unavailable during a remove that is only slow

**This bug is open.** `AReadIsStillUnavailableDuringARemoveThatIsOnlySlow` shows it.

**Who found it.** A tester, a model, as [a lead](../fixing-the-known-bugs.md#leads).

**How it showed.** With no fault, five calls were *unavailable* well before their deadlines, since their key was being removed. That run was not repeated. A story gives the same answer if one holder's link is late.

**The cause.** The owner says "unavailable" of any key that is being removed, and a client waits that out for only 0.1 s. A remove takes longer if a node or the ledger is busy.

## An attempt, which was undone

In [the patch](unavailable-during-a-slow-remove.patch), the owner has the client try again, as it does for a key that is being written. It says "unavailable" only if the remove must wait for a silent node's lease.
The story's read was then a miss on all 8 seeds. But if a holder was paused, such a read waited until that counted as down, which takes up to 3 s.

**Why it failed.** A tester of that fix, a model, paused a holder for 0.4 s while a much-read key was removed. The waiting reads counted as load, and the client's reads of a cached object on other nodes were refused as *busy*.
So an object that exists paid for one that was about to be a miss.

| With a *busy* read of the other object | Before | With the attempt | Undone |
| --- | --- | --- | --- |
| Real processes, timeouts of 0.1 s | 0 rounds of 8 | 7 of 8 | 0 of 8 |
| Real processes, timeouts of 1 s | 0 of 8 | 4 of 8 | 0 of 8 |
| The simulator, 0.1 s, while the remove waits | 0 seeds of 100 | 37 of 100 | 0 of 100 |

**Since then** a read [stops counting](../one-admission.md) as soon as its owner has put it off, as a put does. The attempt has not been repeated with that.

**The guard.** `ACachedReadIsNotBusyBesideManyOfAKeyThatIsBeingRemoved` fails on 3 of its 8 seeds with the patch.

## An older bug, which the guard found

The guard at first went on reading after the remove. With the attempt undone, one seed then had one *busy* read, in the instant in which the waiting reads ended. It was the only one in 1,200 runs with four mixes of timeout and pause.
There was none in 1,200 with [the withdrawal of waiting reads](waiting-reads-make-others-busy.md) turned off, which is too few to tell the two apart.

Reads that have waited for less than half their timeout count as load. The first of them to end raise the typical wait while the rest are still in the queue.
A story aimed at that instant showed it on all 8 seeds, with or without that withdrawal. So it came with neither fix. [The new admission](../one-admission.md) ended it, and the story is now `NorIsItBusyInTheInstantInWhichThoseEnd`.
