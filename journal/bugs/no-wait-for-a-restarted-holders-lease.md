# A read gave up on a restarted holder during a takeover

**Seen.** Under TSan, the rolling restart of a full pool failed one read with "its lease has run out". The node was back with its memory, and its shard was changing hands.

**Cause.** A reader waited for a holder's lease only after a confirmed owner had said that it heard the holder. During a takeover no server can say that.

**Fix.** The reader waits unless a server knows better: a confirmed owner that has lost touch with the holder, or any server that has lost the ledger.
Our first try left the second case out, and a read then timed out where `ReadsOutlastTheLedgerAServerAndUnderAQuarterOfTheNodes` wants *unavailable* at once.

**Test.** `Restarts.AndThenForTheTakeoverThatGivesItALease`, which failed on 4 of its 8 seeds.
