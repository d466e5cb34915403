# Saying "unavailable" at once

**The problem.** Only a confirmed owner may say "miss". So while a meta server was being replaced, a lookup of an absent key waited 2 to 3.5 s for
the takeover. Nearly every match of a prompt ends at an absent key, so its request waited too, though it could have computed the rest sooner.

**The choice.** `fail_fast`, on reads and stats, which the prefix layer's match and load set. Such a call says *unavailable* when the
only other choice is to wait for a recovery.

**The figure.** In the simulator's stories (`tests/sim/stories/failing_fast.cc`), every such call ends within 50 ms throughout a takeover, and
keys that exist are still found.

## When it gives up

A shorter timeout would not do: it cannot tell a lookup that is slow from one that is hopeless, so it either loses hits or waits. The servers now say which it is.

- **The standby says that its mirror lacks the key.** It is asked only when the owner is overdue, and all that the owner could add is "miss". A standby
  with no usable mirror says no such thing, and the call goes on waiting for the owner.
- **The owner says that every holder is down.** It still lists them for a lease, since a client might reach one. Without this a match would
  promise tokens whose last copy has died.
- **Both servers have answered that they cannot say,** unless one of them showed a later map. Then the client may only have asked the wrong ones.

Calls that fail fast have searches of their own in the resolver. In a shared one they would sit out the pauses of a patient caller, which grow to 200 ms.

It still waits for a holder that is silent and not yet known to be down, which can last 3 s. Silence alone cannot tell a dead node from a busy one.

## Why `failover` still has a failed read

`failover` reads a key from 1 s after its put was *due*. If the key's owner has just failed, the put is still waiting for the takeover, the key is
absent, and nobody may say "miss" within the read's 250 ms. `fail_fast` does not help, since *unavailable* counts as a failure too.

We checked this in a run with an eighth of the memory, which makes new keys more popular. All of its 129 failed reads, of 13 keys, ended before the put of their key did. No read of an acknowledged
object failed. The run's report is `bench/results/failover-traced.json`.

```
build/bin/rangewell-bench failover --seconds 80 --node-bytes 64MiB --record record.jsonl
```

We saw three ways to make that read a miss, and built none of them.

| Way | Why not |
| --- | --- |
| The standby reads the key's record from the ledger, and says "miss" if there is none | We believe that it is safe, since a put is acknowledged only after its record has landed, and it is the one that we would build. But the design's rules are that only a confirmed owner says "miss", and that no read waits for the ledger. It would also send every absent key's lookup to the ledger during a takeover |
| The owner acknowledges no put that its standby has not confirmed, so that the mirror can say "miss" | It breaks the same rule, and a standby's death would then stall the puts of every owner that it stands by for |
| Take over in under a second | A pause of a meta server, or of the ledger, would set off takeovers |
