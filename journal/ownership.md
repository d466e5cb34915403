# Who owns a shard, and how its records are written

## The problem

An owner must keep proving that it is the owner, every record it writes must be refused once it is not, and an owner that
gets no answer must find out whether its write landed. Done for each of 256 shards separately, that is 1,000 swaps a
second in an idle pool, and a takeover of a whole server does not fit in etcd's 128 operations a transaction.

## What we chose

- **One map, and a beat for each server.** Shards belong to members, so a member's one beat keeps them all. Expelling it and
  dealing out its shards is one compare-and-swap on the map, guarded by the beat that was last seen.
- **Beats are guarded by a constant**, the member's own key, and not by the last beat. So they need not wait for each other,
  and one stuck at a frozen etcd member delays no other.
- **Silence counts only while the watcher can reach the ledger.** An election in etcd stalls everyone for up to 3 s, longer
  than the takeover wait, and would otherwise end with every server expelling the rest.
- **Every group of records moves a counter that guards it.** A group with no answer is just sent again. If that is refused,
  the counter says whether the first copy landed. A late copy can never land twice.
- **No table of leases.** Each sync to a standby is a lease on everything, so tracking who was granted what would gain
  nothing. A node counts as named until 11 s after it was last listed.
- **An empty ledger is taken to be a wiped one**, and the pool waits 13 s, unless [its launcher has just created it](bugs/init-skips-the-wait.md). A
  restored ledger is noticed by its revision being lower than one that a server or a node has seen.

The holes that the simulator found in the first version of this are in [simulator.md](simulator.md).

## A handover to a server that is back too soon

In `failover`, three reads of acknowledged objects timed out in the half second after a meta server's cut was healed. It had reached the
ledger, and been handed its shards back, while others' connections to it were still backing off. The old owner had forgotten the shards, and
had no mirror yet. Now it keeps what it knew for one lease, which the heir has to wait out anyway. And an owner whose holders have not reached it
answers from its mirror before it says "unavailable".

## A wrong guess: group commit alone is enough

We assumed that groups would form by themselves, since only one is in flight. But etcd answers in a few milliseconds, so at
`kestrel`'s 500 puts a second over four servers nearly every group held one record, and each eviction's deletion was another.
etcd used 3.6 cores, more than the 120 nodes together (3.4).

Now deletions that nobody waits for ride along with the next put, or wait 100 ms. And once a server has seen two writers
overlap, it starts a group at most every 3 ms times the number of servers, unless 64 records are waiting. A lone writer never waits.

| `kestrel` on 40 hosts, ten runs each | etcd's cores | Put p50, ms |
| --- | --- | --- |
| Before | 0.8-1.3 | 39.5-41.5 |
| After (the runs of the next experiment) | 0.5-0.8 | 41.7 in the one with nothing else changed |
