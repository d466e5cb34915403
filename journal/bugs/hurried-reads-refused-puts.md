# Reads with a few milliseconds had patient puts refused

**Who found it.** The audit, written by a model, counted up to 214 such puts in a scenario, and excused them. A model looked when it removed that excuse.

**The cause.** Puts give way while a client refuses a quarter of its reads. But a read with 1 to 20 ms is refused behind a queue that harms nobody else. In one run of `node_faults`, a client refused 22% of those, 1% of its reads with 0.25 s, and none of 1,921 with 1 s. Its pool refused 112 puts that the promises demand.

**The fix.** Only the refusal of a read with 0.1 s or more begins an overload.

**The test.** `Admission.NorDoManyImpatientReadsWhileAllOthersAreServed`.

**The cost.** In a client whose reads all have less, puts no longer give way at admission, and relays are asked for even when processors are short. Puts still give way on links.
