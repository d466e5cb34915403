# One flipped bit in a label cost a drive half of its objects

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** A node was killed, and a bit flipped in the newer of its drive's two labels. In three runs of eight, 77 to 144 of 150 sound objects were dropped.

**The cause.** The node reported its newest durable label, and the checkpoint moved up to that. The older label, on which the scan fell back, was then not believed.

**The fix.** The node reports the label before its newest.

**The cost.** The checkpoint is up to 5 s further behind. So after a takeover, puts wait for the ledger that much longer.

**The test.** `OutliveTheLossOfEitherLabel`.
