# A repair took the spare of a keeper that was cut off from the meta servers

**Found by.** The audit's `chaos_kept_full`, which a model wrote and ran.

**How it showed.** A spare was shed 0.8 s after its keeper had been cut off. The keeper's leases ended 10 s later, and the object was a miss.

**Cause.** The keeper said yes for as long as it had a lease. The spare's owner takes its word back only after 3 s.

| Option | Verdict |
| --- | --- |
| Say no once a heartbeat is overdue | Not built. That takes 2 s, and a slow meta server would make puts evict last copies |
| Say no to repairs unless an owner answered in the last 0.5 s | Not built. Heartbeats are a second apart, so half the questions would fail |
| **The same, but ask the owners at once, and have the asker repeat its question** | A repair waits a round trip |

**Fix.** A question says which spares are for a repair. For those the keeper needs a lease that was granted in the last 0.5 s. If it is half that old, it sends its heartbeats early.
While it is too old, it answers `RETRY`, and is asked again up to five times in 62 ms.

**Test.** `ADrainShedsNoSpareOfANodeThatNoMetaServerHasHeardForASecond` failed on 8 seeds of 8.

**What is left.** The window is now under 1 s, as for a keeper that dies. None can be zero, so the audit can still see this, more rarely. Puts shed as before.

**The price.** Up to four more heartbeats a second from a keeper, while repairs are shedding its spares.
