# Waiting for SQLite's lock starved its holder

**What was seen.** Under TSan on a slow machine, a pool with a SQLite ledger did not start in 60 s. Both meta servers logged "database is locked" every second or two.

**The cause.** A thread that found the lock taken threw an exception, rolled back, slept for 100 µs, and parsed its statement again. On a slow core that took most of the time that the holder needed.
The holder, for its part, prepared four queries for every key that it checked. So renewals missed their second, shards were given up, and taking them again needed the lock.

**The fix.** SQLite's busy handler does the waiting, and a transaction prepares its queries once.

`rangewell up` under TSan, on one core beside six spinning processes, on a busy machine, twice each:

| Build | Until the pool served |
| --- | --- |
| Before | Never, in 60 s |
| Queries prepared once | Never |
| That, and the busy handler | 16.6 and 18.0 s |
| Those, and SQLite's own mutexes off | 14.3 and 16.0 s. Too little to keep |

The busy handler was not tried by itself. **It moves the limit, and does not remove it.** With yet more load, when each process had about a tenth of a core, the last build failed to start in two runs of three.
That is less than an idle meta server needs under TSan. A ledger in memory did no better, so our first guess, slow syncs, was wrong.
