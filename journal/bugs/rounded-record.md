# A record could be judged differently from its file

**How it showed.** `test_chaos_keeps_every_promise` compares the verdicts on a run with those on its saved record, and a count could differ by chance.
A review of `d553a18` found why.

**The cause.** The file rounded the times of calls, faults and replicas' events, which could change their order.

**The fix.** Every time is written in full. The test itself is unchanged.

**The test.** `RecordFile.KeepsEveryTimeExactly`, which failed before.

**The cost.** A record's lines are some 20 bytes longer.
