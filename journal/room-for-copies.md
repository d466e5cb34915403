# Room for copies

## The problem

A node judged a copy's room once, from the sum of its drives' free bytes. The copy then set off saves, which spent other things: [the allowance for records](bugs/drain-filled-the-disk-records.md),
[one full drive of several](bugs/drain-overwrote-a-full-drive.md), and [what the next put needed](bugs/copies-took-all-that-was-saved.md). Promotions [did not judge at all](bugs/promotion-overwrote-the-drive.md).

## Options

| Option | Verdict |
| --- | --- |
| A better estimate | Not built. What is saved is not the copy but older replicas, whose sizes and drives are not known yet |
| Reserve blocks on one drive when a replica becomes outgoing | Not built. A drive that stalls would keep its share, where now another takes the work |
| **Each save knows why it is made, and one for a copy begins only if it costs nothing** | The check is made where the room is spent, with exact figures |

A save for a copy, a promotion or a quota *awaits room*: a drive that can take it without overwriting or moving anything, and heap for its record, which it then reserves.
A put that needs the memory turns it into a save of its own. The room that a node offers is still an estimate, but an error in it now makes a copy wait.

An eviction that such a save causes is reported as a repair's. The simulator already forbade those, but every overwrite used to be reported as a put's, so it saw none.

## Offering room

A node offers the saved replicas that others could replace at no loss, less [what is saved ahead for puts](bugs/copies-took-all-that-was-saved.md#bursts-of-small-puts). With the spares, it also offers what it could save. The repairer has that saved when it needs it.
Saving ahead at every heartbeat would be simpler, but reads alone would then write to the drives.

The search for something to save stops when drives have declined a quarter of memory. Otherwise a node of tiny objects would make them all outgoing, and lose its spares.
That once stopped all copies onto a node whose oldest quarter was tiny objects. The search now passes over what no drive would take, which stays in the policy.

## Not done

A restore is not held to this: a node that starts with less memory or a smaller allowance still evicts. Saves for copies spend the budget for writes like any others.
