# The puts that `chat` times out

**The problem.** On the agents' trace, [416 of 159,099 puts failed](a-quiet-pool.md) at `614e61ac`, where one had at `cf6c2b8b`.

**They wait out the lease of the node that was killed.** That is the price of [a fix of a wrong answer](new-runs.md), and nothing was changed.

## The evidence

The whole scenario at `97b29f29`, with `--record`, on 8 cores of a busy machine. The node was killed at 50.45 s, and was back at 53.45.

| Of 152,327 puts | |
| --- | --- |
| Timed out | 513, of fewer than 100 keys. Each key had been stored before |
| When they began | All from 50.02 to 56.58 s. None was near the meta server's death, at 109 s |
| By the nodes' logs, the killed node had the key's only replica as they began | 507. No node had the other 6 |
| *The key exists, but its holders are silent* | 451 |
| *A node that may hold the key has not been heard from* | 62 |

Shedding leaves most objects one replica, so the node took 6% of them with it. A chat's next turn finds such an object unavailable, computes it again, and puts it.
The owner cannot accept a new version while the old run may serve the old one, which is for 11 s. The put has 5 s, so it times out if it begins in the first 6.

At `cf6c2b8b` the node's restart, after 3 s, ended that wait. But a clone of a running machine looks just like a restart, and the original then served removed objects.

**Wrong guesses.** We suspected the cheaper puts, the admission, the budgets, eviction and the takeover. The timeouts' own messages ruled them out, but the first result had kept only their count.

## What was weighed

| Option, none built | Why not |
| --- | --- |
| A restart ends the wait again | It brings the wrong answer back |
| Answer that the key exists | The caller would take an object that is gone for stored |
| End the put at once as *unavailable*, if the wait will outlast it | It would free the caller's buffer sooner, and store no more. The owner would have to tell how long the wait is, and a holder that is only silent may return |
| Give `chat`'s puts 12 s | That would only hide it |

The hit rate did not fall: `hit_vs_lru` was 1.86, against 1.81. Each later turn of a chat tries the put again.

## `p99_over_aim`

It was 4.5, and is not mended. It was 4.0 at `cf6c2b8b`, so it is no new fault.

**The slowest reads are in the trace's bursts.** Of the slowest 1% for their size, 129 of 175 began in 14 seconds, nearly all at 47 to 51 s and 71 to 84 s.
The bytes read and written then came to 74 to 91% of all the links' rate, against a mean of 48%. Some of those stay on their host. The aim allows a read five times its time on an idle link.

The node's kill falls in the first burst, so `p99_over_aim_after_kill` measures both. With `--no-faults` the slowest reads were in the same seconds.

**That run says nothing of the figure itself.** The bursts overload 8 cores: it had 31, and 1,448 puts were *busy*, where the run above had 11 and one. So we could not tell how much of 4.5 is the links', and how much the processors'.
