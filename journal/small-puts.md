# Small puts, and `put_many`

**The problem.** A put of 256 KiB took 1 ms alone and 3.8 ms when four threads made them, so four threads stored no more
than one did. Engines that store a block at a time make exactly such puts.

**The cause** was a rule of our own. To spare etcd, a meta server that had seen two writers at once started a group of
records only every 3 ms, times the number of meta servers. It did so however fast the ledger was, and even if it was the
ledger's only user. The measured 3.8 ms was that wait plus one put.

**The choice.** A server now gathers records for as long as the *other* servers' groups take, at the pace that it measures,
and at most 3 ms for each. With one or two servers that is no wait beyond the group already in flight. With 16 and a busy
etcd it is 45 ms, where it was 48. Four threads now wait 1.3 ms, and store 2.7 times as much.

Puts of 256 KiB with two replicas, three alternating runs of half a second (`bench/results/small-puts.jsonl`):

| | Before: p50 ms | After | Before: puts/s | After |
| --- | --- | --- | --- | --- |
| One server, SQLite, 1 thread | 0.93-1.26 | 1.01-1.09 | 784-1,062 | 890-972 |
| 4 threads | 3.44-3.80 | **1.27-1.32** | 1,074-1,142 | 2,950-3,072 |
| 16 threads | 3.79-3.82 | 1.71-1.80 | 4,064-4,188 | 8,708-9,100 |
| `put_many` of 128, 1 thread | | | | 8,538-9,373 |
| Two servers, etcd, 1 thread | 3.56-4.37 | 3.27-3.87 | 196-226 | 216-240 |
| 4 threads | 6.88-8.14 | **4.71-5.39** | 476-548 | 684-764 |
| 16 threads | 7.80-8.54 | 5.92-6.16 | 1,922-2,068 | 2,584-2,690 |
| `put_many` of 128, 1 thread | | | | 4,285-4,488 |

To repeat it: `PYTHONPATH=tests .venv/bin/python bench/scaling/small_puts.py --metas 2 --ledger etcd`.

Removing the wait altogether was not tried. A large pool needs it: 2,500 puts a second over 16 servers would be nearly as
many transactions, and etcd commits about 2,800 ([ledger.md](ledger.md)).

## `put_many`

It runs up to 64 ordinary puts, or 64 MiB of them, side by side. Their commits reach an owner together and share the
ledger's transactions, so one thread stores 9 to 20 times as many small objects as it does one by one.

Two other designs were weighed and not built:

- **One commit message for many keys.** The owner already groups whatever arrives together, so it would save only framing.
  It would need its own handling of a commit whose outcome is unknown, which is the subtlest part of a put.
- **Holding every commit until all the objects are sent.** One stalled node would then hold up every key, and a call larger
  than the pool could never finish, since an unpublished replica cannot be evicted.
