# The lookup's tail

**The problem.** With no fault, the slowest 1% of `fleet`'s reads waited [17.6 ms for their lookup](where-the-time-goes.md), although a meta server was only a third busy.

**Only the last section's figures are from a quiet machine.** The others are from four cores of a busy one, with fewer nodes. A thread's processor time can be trusted there, and its waits only roughly.

## The cause

[A patch](the-lookups-tail-trace.patch) logged each turn of a server's loop that took over 1.5 ms, with its processor time, its callbacks and its messages. It also has switches that undo the changes below.
With no fault, one callback stood out, once a second at every server: **the answer to `status`**. It took 4 to 5.7 ms for 300 nodes.
It copied each node's heartbeat with its hot keys, threw those away, and surveyed all the nodes again for each shard.

The benchmark's monitor asks every second, as `status --watch` does. A scrape and `/readyz` ran the same code. At 600 nodes that would be about 10 ms, or 1% of the time, which fits a tail of just the slowest 1%.

These were suspected, and were not it:

| Suspect | Why not |
| --- | --- |
| The fair queue's turns | Without tokens, clients are not tenants and take no turns |
| Heartbeats that arrive together | They have jitter, and no long turn was made of them |
| The client's hedge | It comes after 20 ms, and only adds a lookup |
| A manifest that is fetched from a holder | An owner lacks one only after a takeover |

The last two were ruled out by the code, and not by a trace.

## The changes

1. **`status` in steps** of 64 nodes, and the hot keys are kept beside the heartbeat.
2. **The survey** touches no node's record while all are known. A shard repeats it every 20 ms, so it was over half of the time inside a quiet server's lookups.
3. **Turns.** The nodes' streams are read and written in slices of 0.25 ms, in one queue with the passes. A client's answer leaves as soon as its request has been read.
   [The earlier trial](membership-turns.patch) had a queue of its own, and two busy queues each claim the other's time. It also left the sends outside, which cost more than the reads.
4. **A step that queues its next one now yields.** The pass that issues receipts had called itself inside the queue, and so ran to its end in one callback.
5. **A lookup's messages are reused.** A lone lookup makes 7.5 allocations in the server, where it made 23. A lone `Stat` makes 49 in the client, where `af5ea743` made 67, but we have no count from just before. Neither was timed.

`fleet --hosts 400 --metas 2 --rate 1500 --node-bytes 6MB --seconds 10 --warm-up 3 --no-faults --phases`, with seeds 81 to 83, in turns. The later two columns are one build, which also has the cheaper takeover.

| | `1a4e36f1` | Without 2, and the nodes' turns of 3 | All |
| --- | --- | --- | --- |
| The lookup of the slowest 1%, ms | 4.4, 6.0, 2.4 | 3.7, 1.8, 3.1 | **1.6, 1.8, 1.3** |
| It was their longest phase | 83%, 85%, 58% | 75%, 47%, 66% | 47%, 48%, 31% |
| A read's p99, ms | 4.8, 4.7, 3.6 | 4.3, 3.3, 4.2 | 3.6, 3.6, 3.6 |
| Its p99.9 | 8.9, 12.4, 6.3 | 8.4, 5.7, 8.5 | 5.2, 5.2, 5.0 |
| Turns of over 2 ms of processor time | 23, 20, 18 | 16, 13, 20 | 0, 0, 1 |
| The longest, ms | 5.8, 5.9, 5.3 | 3.6, 2.9, 3.4 | 1.7, 1.8, 2.1 |

These servers have 128 shards each, so the survey weighs eight times what it does in `fleet`.

**The turns by themselves,** where a takeover overloads the cores: `fleet --hosts 300 --metas 3 --rate 4500 --node-bytes 8MB --seconds 16 --warm-up 4`, three pairs.

| | Without | With |
| --- | --- | --- |
| Failed reads, of 72,000 | 17,651, 11,637, 2,856 | 7,087, 987, 994 |
| Failed puts | 653, 204, 0 | 5, 0, 0 |
| The longest turn, ms of processor time | 48, 42, 31 | 30, 20, 24 |

## The turns first starved the nodes

A round gave the queue as long as all else had taken, but at most 20 ms, in case that had been a pause. In a deep overload clients without tokens filled turns of over 200 ms, so heartbeats waited for seconds.
With 600 nodes, two servers and 6,000 reads a second on four cores, the servers lost 1,351 streams. Without the turns they lost 6, which are the nodes that are killed.
The limit now holds only for the first long turn, and the same run lost 6. That build also had resting streams, so only the unit test shows the fix by itself.

We found this by a mistake: three pools of 600 nodes at once on 32 cores, in which every run was overloaded and so said nothing about the tail.
**One of those 15 runs broke two promises, and we did not keep which.** No read was wrong or late in it. It was before the fix, with seed 83 and turns of up to 158 ms, and a dozen overloads here broke no promise but the deadline.

## What is left

- **A takeover's turns still take up to 20 to 30 ms on overloaded cores.** Most of that is many short callbacks. But single ones of several milliseconds remain: following a new map, and a question to all nodes. So is the advance of dozens of shards in one turn, which does not go through the queue.
- `/status.json` is still rendered in one callback.
- A server's time is a quarter sends, and a lookup is one receive and one send. So a lone lookup is near the kernel's cost, and only fewer lookups would gain much.
- Short time slices for the server's thread were tried only in the overloaded runs.

## Not measured

The full `fleet` with these changes and no fault, so the 17.6 ms is explained by a smaller pool and by proportion.
[With its faults](where-the-time-goes.md#600-hosts-on-32-cores-with-a-cheap-takeover), and with other changes, the slowest 1% now wait 7.9 to 9.5 ms for their lookup.

The run that broke two promises was repeated once at `614e61ac`, alone on ten quiet cores, and [broke none](../bench/results/large-614e61ac.txt). But it was not overloaded there: no survivor's read failed, and the p99 was 20 ms. So the two are still unexplained.
