# Slow heirs

## The problem

Among [twelve million objects](compact-entries.md#twelve-million-objects), 18% of a run's reads failed, in every second from the takeover to the run's end. Nobody had profiled it.

**Three causes were found and mended.** In a smaller pool, a takeover and a return now fail 450 to 930 of 108,000 reads, where they failed 1,300 to 9,800.
So the promise that reads go on is still not kept in the takeover's first second. These runs do not say what happens with 12 million.

## The pool

It had 3 million objects of 256 to 1,024 bytes, which filled 16 nodes, and three meta servers with SQLite. So each server had a million objects, and an heir got about half a million.
Four clients made 3,000 puts and 3,000 reads a second, with `many`'s timeouts. A server was killed at 4 s and started again at 17, and the run ended at 36. The pool stayed filled, and only the servers were replaced between runs.

Each server had a core, the nodes shared three, and the clients two. **The machine was busy,** with a load of 45 to 230 on 32 cores. The pool had priority, and yet the same work took up to twice as long from one run to the next.
The servers were built from about `97b29f29`, with timers around each kind of work, which were not kept.

## The causes

An heir is fully busy for 10 to 25 s. It passes over all its new entries, takes the inventories, and passes over each node's entries and the unsettled ones. That is meant to give way to calls, which took only a tenth of its time.
But a turn of its loop took 15 to 40 ms, and a connection gets one visit in a turn.

1. **The pacer of inventories gave up on every node.** It lets two nodes send, but stopped waiting for one after 10 ms, which was less than a turn. So all sent at once, and each of a put's four steps on the nodes' streams waited behind all their messages.
   Puts took 300 to 700 ms. Its patience is now ten ticks of 1 ms, and a late tick counts once. An idle server behaves as before.
2. **Each commit that was 500 ms old fetched a map,** to see that its owner lived, and again every 500 ms. Four clients fetched 10,000 in one run. At 0.13 ms each they took most of what their connections were given, and the lookups waited behind them.
   Reads timed out in the same seconds, and admission then refused more as *busy*. That is why the old build has a threshold: it hardly fails while commits stay under 500 ms.
   A client now asks each server at most every 100 ms, for all its overdue commits. So it may notice a silent owner 100 ms later.
3. **Packing ran outside the background's queue.** It costs about as much as the pass that opened the entries. The queue gives the background as long as all else has taken, so the passes were paid for their own cost. Packing now takes turns there too.

## What each gains

The rows' runs were made in turns within each group, of 108,000 reads and as many puts. No read was a miss. A put's time is the median of the seconds' medians from 7 to 16 s.

| Build | Failed reads | Failed puts | Seconds with a p99 over 50 ms | A put, ms |
| --- | --- | --- | --- | --- |
| Before | 1,306; 5,022; 9,803 | 1,074; 3,756; 9,903 | 3; 8; 16 | 55; 121; 294 |
| All three | 454; 564; 912 | 428; 565; 965 | 2; 1; 2 | 48; 59; 127 |
| | | | | |
| Only the maps | 1,903; 4,374 | 1,580; 2,978 | 9; 16 | 783; 760 |
| Only the pacer | 2,505; 1,011 | 1,870; 913 | 13; 4 | 117; 85 |
| Only the packing | 21,144; 13,729 | 21,903; 13,687 | 21; 19 | 420; 499 |
| | | | | |
| The maps and the pacer | 921; 992; 634 | 730; 829; 545 | 3; 4; 2 | 92; 102; 79 |
| All three | 929; 534; 562 | 796; 553; 511 | 2; 2; 2 | 127; 79; 92 |

The second group has no runs of the old build between its own, so compare it with the first only roughly.

**Packing alone seems to do harm,** probably since the nodes' streams then get a third of the background's time and not half, while all inventories crowd them.
Beside the other two its gain in failed reads is within the noise. It was kept for the turns: in one pair of runs, an heir in its last passes made about 390 a second with it and 190 without, and a put took 22 ms and not 40.

With 6 nodes, the old build failed 7,805, 7 and 73 reads, and the new one 260, 0 and 14.

| Test | Counted | Without | With |
| --- | --- | --- | --- |
| `CommitsThatWaitForASlowOwnerShareTheirMaps` | Maps for 200 slow puts | 424 | Under 20 |
| `AServerWithLongTurnsDoesNotTakeItsNodesForSlow` | Nodes of 16 that may send after eight turns of 20 ms | 16 | 2 |
| `PackingWaitsForItsTurn` | Steps of 10 that were queued first and ran first | 1 | 10 |

## Wrong guesses

- **The allocator.** `malloc` and its helpers were 44% of an heir's profile. With `glibc.malloc.tcache_count=8192` they were half that, but an entry of a pass still took 3.5 µs and not 4. The time is in waiting for memory, whoever touches it first.
- **Restarts.** The servers' logs showed no shard that moved more than it should have, and no lost node. The nodes' processor time did not rise with the inventories.
- **Packing was mended first,** as the cause of the long turns. The next run was worse than any before it, which led to counting the messages by kind.

## What is left

- **The takeover's first second** fails 350 to 900 reads as *busy*. The puts that have waited 2.5 s all arrive then, ahead of the lookups on the same connections, just as the passes begin. Putting off the first pass was not tried, since only a pass notes evictions.
- Up to 100 more were refused in a few later seconds, while the returning server copied its shards.
- **One run of `many` at `5df2003c`,** with `--objects 1000000 --empty --node-bytes 1GB --hosts 4 --metas 3 --rate 3000 --seconds 30`, failed 408 of 89,650 reads, all in the takeover's two seconds. It failed 421 puts, and counted 7.3 s of outage for puts, where the target is 3.
  Nothing was wrong or late. The machine's load was 114.
- An heir opens and packs each entry about four times. Its first pass, before any inventory has ended, only builds the lists.
- Two early runs had no priority over the machine's other work, and the servers looked up the user of each connection. They failed most calls for 30 s, long after the heirs' work, while the nodes logged connections that had already hung up. That was not traced.
- A profile of the clients had no peak: half of their time is the kernel's, and no function has over 7%.
