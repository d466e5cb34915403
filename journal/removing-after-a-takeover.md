# Removing an object just after a takeover

**The problem.** For 11 s after any takeover or handover, a remove of an older object waited, with every node up, and reads of its key failed
meanwhile. The new owner did not know which nodes its predecessors' leases named, so it waited for all of them to run out.

**The choice.** Each meta server keeps in the ledger a *registry* of the nodes that it may name. A new owner reads them all. Once those nodes have shown it
their inventories, it knows every copy that an old lease can reach, and waits only for their drops. [guarantees.md](../docs/guarantees.md#why-a-remove-is-safe-just-after-a-takeover) has the argument.

**The figure.** The slowest of 16 removes, begun about 1.5 s after a killed meta server's shards were served again, took 9.8, 9.4 and 9.9 s before, and 13, 7 and 8 ms after.

## Other ways, which we rejected on paper

| Way | Why not |
| --- | --- |
| Wait for every node that the new owner knows | A node can be in touch with the old owner and the clients, and never have reached the new one. This is now a planted bug, which 35 of 500 seeds catch |
| Trust the standby's mirror for the holders | The owner does not wait for a standby that lags, and the mirror has no relays |
| Write the holders in each key's record | Every repair and every relay would wait for the ledger |
| Put the nodes in the pool's map | Every server reads that four times a second, and every client would fetch it whenever a node joined |
| Send each drop to every node | It needs the same list of nodes, and costs 600 messages a remove |

A registry has one writer, which alone knows when its leases on a node are over. It takes 8 bytes a node, and is written only when a node joins or has long gone.

## What it costs

- A node's first attachment to a meta server waits for one write to the ledger.
- One silent node in any registry brings back the old wait, for all the inherited objects, and not only for its own. A dead node leaves the registries 20 to 25 s
  after it went down, or later if shards have moved meanwhile.
- A meta server without a registry must not precede one that trusts registries, so the protocol's version is now 2.

## What was not obvious

- **An old lease can name a node that no longer has the object.** If the new owner then repairs onto that node, the lease reaches the new copy. So every copy of an
  inherited object is treated as named, even one that is still being made.
- **An inventory can arrive while the object is being retired.** Its copy used to be dropped without anyone waiting for the answer.
- **The wait had been hiding stale answers to `stat`.** A test with a paused meta server failed in six runs of eight: the sleeper woke up and described objects that had
  been removed, from leases that used to be over by then. Reads were not affected, and `stat` is allowed to lag, but we fixed the system and kept the test. A server that wakes
  from a long pause now asks the ledger before it answers a lookup, and it forgets its mirrors of what it has retired itself, and all of them if it was expelled.
- **One of our stories could not fail.** It read before the repair that it was about had finished, and read so much over a slow link that the read failed anyway. We saw
  that because the planted bug for that rule was caught only by another story.

## How it is checked

`tests/sim/stories/removing_after_takeovers.cc` hides a copy from the new owner in each way that we know of. Random runs have a new fault, which replaces a key's owner and removes the
key while a reader has only the old lease. Eight planted bugs each leave out one rule, and the stories catch them all. Of the first 500 random seeds, some
catch three of the bugs, and none catches the other five, so those rules rest on the stories.

Runs of 60,000 and 30,000 seeds, with 82,000 takeovers and 1.9 million removes between them, had no stale read. Six of those seeds failed in another way: just after a
ledger had stopped losing writes, a meta server still called its records stalled and refused a put.

**The review.** Someone who did not write the change checked it after spares, shared memory and the scheduler had arrived, and found no way to read a removed version, by argument,
in 30,000 more seeds, or in four new stories: a relay that the old owner ordered, a repair that it ordered, a node that forgets the new owner by restarting, and a view
that pins the removed version. Safety now also rests on a node cancelling its repairs when it sends an inventory. None of the first ten stories noticed when that was left out,
so it is now a ninth planted bug, which the story of the repair catches.

```
make test-seeds SEEDS=60000 JOBS=8
python3 tests/planted/plant.py "new owner" "earlier owner" registry
PYTHONPATH=tests .venv/bin/python bench/scaling/rolling_restart.py --seconds 3 --rate 40 --writers 1 --removes killed-metas
```

The timed runs are in `bench/results/rolling-restart.jsonl`. The machine was busy with other work.
