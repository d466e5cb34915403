# Telling an eviction from a loss

**The problem.** The benchmarks' checker excused every miss while any node was evicting. `kestrel`, `failover` and `fleet` run on full pools,
so they could not have shown a lost object, and shedding was about to add new ways to lose one.

**The choice.** Each node logs when a replica appears and why it goes (`--replica-log`). A miss is excused only if every replica of that version
was evicted, or was on a node that was killed or silent for a lease. A shed must have another replica behind it, whether or not anybody misses.

**The figure.** Two bugs were planted in a real pool of three nodes that took 150 puts and then read them back. With the keeper made a spare too, the
checker found 74 broken promises, and with the last copy dropped after a shed, 90. With no bug it found none. The pool was evicting
throughout, so the old rule would have excused every one of those misses.

```sh
make && .venv/bin/python tests/planted/plant.py spare "lost object"
```

- **Why a file.** Evidence that passed through the meta servers would be lost in the very faults that are being tested, and would come from the
  code under test. A line is written before the change can be seen, so a killed node leaves a complete log.
- **Appearances are logged too,** since a repair makes a replica that no client hears of. That also gives a new check: a put's replicas must all
  be logged before its acknowledgement.
- **An ordered drop excuses nothing.** A remove is judged from the clients' own record. The one exception is a node that returns from a long silence.
- **The old rules still apply as well,** with "this version was evicted" in place of "some node was evicting". Without logs, as on a running pool whose
  operator gave none, only they do, and the report says `"replica_logs": false`.
- **A false alarm.** In its first runs `chat` had 9 "lost" objects. Its reads name a version, and the checker judged them by the key's newest
  one, which another request had stored meanwhile. A read now records the version that it named.

The simulator sees the same events. It used to excuse any drop by a node that had just evicted anything, and to skip its check of repairs
in any run with an eviction. Both now go by the version. Few of its runs fill a node, so it also checks which replicas are *marked* as spares.

Of six bugs planted for it, two were missed at first: a spare made without asking the keeper, and a spare brought along to a new owner. The
stories meant for them let the owner put things right by chance. Each now has a story that catches it.

## The review

Someone who had not written the checker ran the old and the new on the same 100,000 random records. Without logs they agreed exactly. With logs the
new one found every old violation and 64,438 more, provided that the nodes' counts also showed the logged evictions. They noted these limits:

- A log is trusted. An eviction is lawful even on a node with room, and is not compared with the node's counters.
- If two versions of a key first appear during one put, the eviction of either excuses a miss.

## A put that is answered after its successor

In a run of `chat` that collapsed for lack of processors (the second in `bench/results/chat-5569bd7.jsonl`), two puts "stored an object over one that had to be there
still". `chat` saved no record then, so those two can never be traced. It now has `--record`. We reproduced the message three times, and each time the checker was wrong.
It assumes that of two puts that stored, the one that ended later came later. This is one of the three, in seconds:

| Time | Event |
| --- | --- |
| 11.516 | A starved client starts put A |
| 13.369 | A's version appears on nodes 13 and 0 |
| 13.403, 13.455 | Node 13 sheds it, and node 0 evicts it |
| 13.599 to 13.607 | Another client's put B stores the key again, and is answered |
| 13.646 | A is answered. The checker blames it for storing over B, whose replicas are both still there |

Our wrong guess was that a shortage of processors would be enough. Sixteen other runs on 2 to 8 cores, eight of them at 5569bd7, gave no such violation, although
thousands of objects were evicted before their puts were answered, and answers came up to 5.4 s late. It takes one client that is much slower than the rest, and keys that
are put again soon. The run that showed it had 9,000 requests drawn evenly from 600 prompts of 10 blocks. It shared its four cores with four busy loops, and 8 of its 32 client threads had `nice` 19.

```sh
taskset -c 0-3 rangewell-bench chat --trace FILE --seed 2 --node-bytes 2MB --memory-share 0.26 --seconds 30 --no-faults --record RECORD
```

We also searched the replica logs of the fifteen larger runs, apart from the checker, for a version that appeared while an earlier one had a replica that was neither evicted
nor on the node that the run kills. There was none. So we have no sign of a real loss. The first two violations fit this cause, but they also began about a lease after a meta server's restart,
so we cannot exclude that a starved node had been given up for lost.

**The new rule.** The put that ended later counts as the earlier one only if the logs prove it: every version that could be its own appeared first, and had been evicted or lost
to a fault when the other's appeared. Later misses are then judged by the other put. The old order was too lenient there, since the slow put's eviction excused the loss of its successor.
The three false alarms go away, and come back if the three evictions are deleted from the record. The other sixteen records pass as before.

We compared the rules on 100,000 random histories with late answers, each with one planted loss and a lawful twin. The old rule rejected 11,750 lawful twins, and the new one none.
Our first version was weaker than the old rule where a put that timed out had replaced the lost version. So an acknowledged version must now also be gone by the time the next appears in the logs.
The old rule alone still tells 2,327 pairs apart. In all of them the lost version was the key's last and no call missed it after its acknowledgement, so no promise was seen to be broken.

The rule was then read by someone who had not written it, and accepted.

## Open

Clients are not told which version a put made. When several appear during one put, the eviction of any excuses its absence. In those random histories, where puts overlap far
more than in a real run, both rules missed 30,638 of 84,048 losses that were followed by a miss or a newer version, though a miss before the acknowledgement breaks no promise. Recording each put's version would close that gap.
