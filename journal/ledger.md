# The ledger: two calls, on etcd or SQLite

Only two things need consensus: who owns a shard, and which version a key has. Both fit behind a guarded
transaction and a range read (`src/ledger/ledger.h`), so Rangewell has no consensus code. A transaction has three
outcomes, and the third, *unknown*, is in the type so that no caller can forget it.

## Why etcd's JSON gateway

gRPC would bring a large dependency for a few hundred calls a second. Measured before the design, on three members
of etcd 3.4.23: the gateway costs about 1 ms a call, and commits 2,800 guarded records/s singly, 14,700 in groups of
8 and 37,500 in groups of 64. The target needs 2,500 puts/s, so the meta server groups its writes and the gateway is
enough. etcd's leases and watches are not used: a leader with a stalled disk kept confirming a deleted lease.

## Traps

- The gateway ignores unknown fields, so a misspelt guard is no guard. One test sends every form of failing guard to
  a real etcd and checks that nothing was written.
- A transaction with guards and no operations is answered from the member's own copy, without a quorum. Such a
  transaction is given a read of nothing, which makes it linearizable. With that line taken out,
  `AMemberWithoutQuorumAnswersNothing` fails: a member whose two peers were dead said "committed".
- A kept-alive connection may have been closed by a restart. Finding that out by sending a transaction would turn a
  clean call into an unknown one, so an idle connection is polled first.

## Leaving a member

An owner that cannot beat for 1.75 s stops granting leases, so the time to leave a bad member matters. A paused member
gives no error, and a proposal forwarded to a leader that then stops is never answered.

Weighed and not built: trying the next member after each timeout costs a whole timeout per bad member, and does not
help when the member is fine and its leader is gone. Sending to several members at once could land a write twice.

Built: while a call is older than 100 ms or has failed, every member is sent a linearizable read. If another answers
and the current one does not within 100 ms more, or an answer shows a new election, the calls in flight are ended:
reads are sent again, and transactions are unknown. A healthy cluster sees no probes.

Time from the fault to the next committed swap, from `ledger_tests` (one run each, with other tests running; etcd's
election timeout was 500 ms):

| Fault | Seconds |
| --- | --- |
| The follower in use is killed | 0.13 |
| The follower in use is paused | 0.22 |
| The leader, in use, is killed | 0.69 |
| The leader, in use, is paused | 0.98 |
| The leader, not in use, is paused | 0.83 |

Urgent calls have their own thread and connections, so parsing a large scan never delays a beat. Every server compacts
etcd's history to the revision that it saw 30 s before.

## SQLite

One file in WAL mode with `synchronous = FULL`, shared by the meta servers of one machine. SQLite has no queue for its
write lock, so urgent calls ask for it every 0.1 ms and others every 1 ms.

A process keeps using a file that was deleted, while new processes make a new one: two ledgers, each with its own
owners. So the identity of the database, its log and its index is checked before and after every call, and after a
change the server answers nothing until it is restarted. Reopening by itself was rejected, because a new database
beside an old index that a paused process still maps is not safe.

Known cost: a process that is paused inside a write transaction holds the lock, which is a ledger outage until it
resumes or dies. Pools that must ride out a paused meta server use etcd.
