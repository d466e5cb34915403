# A checker that needs no records

## The problem

The simulator's checker took the ledger's records for the truth. A version began when its record landed, and ended when the record changed.
A pool whose nodes are the only truth has no records, and its checker had to exist first, so that it could be tried on a product that is known to work.

## The design

`tests/sim/check/history` uses only nodes' events, callers' answers and the injected faults.

| Event | What follows |
| --- | --- |
| A node seals a replica | Its digest ties the version to a put. The order of the seals is the order of that put's attempts |
| A node first commits it | It may be read from now on. Its put's earlier attempts must never be seen |
| A caller sees it, in an acknowledgement, a stat or a read that fits no other version | It exists. So every version that was committed before it had ended by its commit, which is also held against earlier reads. None of them may have been one that the pool had to keep |
| A remove is acknowledged | Every version that was committed before the remove began has ended |
| An operator replaces the pool | Nothing need be kept, nor what the old owners take in while they are still confirmed |

`check/record_watch.h` has all that knows of records. It keeps every earlier check of them, and gives the history the exact end of each version.
It also has the two allowances that only a pool with records needs, so deleting it makes the history demand that a wiped ledger keeps its objects.

## Options that were weighed, on paper

| Option | Why not |
| --- | --- |
| A commit ends the key's older versions at once | A paused node carries out an old order after the next put. That version is dead on arrival, and would end the live one |
| Read the tombstones, as the records were read | It could not be tried before the product exists, and a wrong tombstone would excuse its own loss |
| Poll the stores for sealed replicas | It misses those that last less than a poll. So nodes got a hook, `Config::on_sealed` |
| A new kind of `ReplicaEvent` for a seal | Observers take every event but a publication for a loss |

Two first guesses were wrong. `Current()` at first left out versions with no holder, which silently kept random faults away from lost keys.
And stories look at a version between its record and its first commit, so `Latest` falls back on the last one sealed.

## What cannot be seen without records

- The moment at which a remove that timed out took effect. Its version may be read until a remove is acknowledged or a successor is seen.
- Whether a put in doubt, whose replicas were sealed and never committed, took the place of a lost version. It excuses that version only on holders that had 5 s of trouble.
- Whether a remove that says *true* found such a put. Each sealed version explains one remove, or several that overlap.

## Trials

| Checker | Run | Failures |
| --- | --- | --- |
| Whole | 2,696 runs of stories, 1,500 seeds and 700 hard ones | 0 |
| Bare: the records' complaints ignored, and no exact ends | 700 seeds and 500 hard ones | 0 |

The bare checker was also given 22 of the planted bugs, with 100 seeds and then one run of each story. Seeds caught 13, and stories 8, which pass without the bug.
Time ran out on the other, a twin that is taken for a restart. The remaining planted bugs were not tried, nor was any pool without records.
