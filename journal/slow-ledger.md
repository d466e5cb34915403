# When etcd is slow, and not dead

## The problem

With too few processors, `fleet`'s puts did not slow down but collapsed: a median of 8 to 10 s, and two thirds failing, while the median read took 40 ms. Confining it to 22 cores reproduced that, and the meta
servers' logs had over 300 cancelled calls to etcd in 20 s, with no member down.

[Our client of etcd](ledger.md) was built for one member failing. When a call takes 100 ms it probes them all, and hangs up on its own if another answers 200 ms sooner. When all are slow, that is 32 lanes probing three
members, and transactions abandoned and sent again. A group of records that took over a second was sent again too. So a slow etcd was given more work. A slow disk would do the same in a real pool.

## What was tried

The machine's speed drifted by more than any of these changes between one run and the next, so only the first row rests on alternating runs.

| Change | Seen | |
| --- | --- | --- |
| Those limits grow to three times the usual wait, and a group's timeout to four times (`70be171`) | On 32 AMD cores, three runs each: failed puts 93,154, 97,048 and 85,211 before; 3,540, 10,205 and 0 after. [One replica at home](placement.md) came in the same step | Kept |
| Groups of up to 512 records, by nesting transactions (`f6c91eb`, removed in `dbcce21`) | 16 servers did 28,900 puts a second without, and 29,600 with. In one of two starved runs, 20,678 puts were told that the ledger had lost its quorum | Removed |
| Groups shrink when they take over 700 ms | | Kept |
| Puts that would wait for over eight groups are refused (`f6c91eb`, removed in `fd19946`) | On 24 cores, in the seconds after a kill, 4,196 puts failed where waiting had lost none | Removed |
| Each server begins with a member chosen by chance (`ca1ab22`) | Before, the first member used 31 s of processor time and the others 14 and 16 | Kept |

We thought that 127 records for each round trip was the ceiling, and it was not. Larger groups also work against ownership. Beats queue in etcd behind every server's group, so the more records are in flight,
the later they are, and a server whose beats are late refuses everything. That is why groups now shrink.

A reviewer then showed a price: after a spell in which etcd took 400 ms, leaving a frozen member took 2.0 s, which is longer than a server stays confirmed. For beats, the usual wait now counts only up to 200 ms. At that pace it took 1.1 s.

## A ledger that is far

[The audit](audit.md#the-sixth-audit-bursts-of-new-connections) put etcd half a second away, and puts failed until it came back. A new connection with TLS takes three round trips, a call has 1 s, and a call that timed out closed its
connection. So once the connections were gone, none was ever made again. A connection's first call may now overrun, with nobody waiting for it. That was not enough: with no call succeeding, nothing was learned about the pace, and the
probes went on taking the current member for silent. They now teach it too. Only the audit tests these two.
