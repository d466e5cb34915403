# A put that was aborted unheard gives up before its deadline

**Who found it.** The audit, which a model wrote and ran.

**How it shows.** In the audit of `9a23212`, one put with a timeout of 6 s ended as *unavailable* after 2.1 s, beside a meta server whose network flapped. Nothing was lost.

**The cause.** A writer that hears no answer to its commit, and then finds the key empty, cannot tell an aborted put from one that was stored, read and removed. Putting it again would undo that remove.
So it goes on only if every holder shows that it never published the version, and a holder that has published it, or restarted, cannot.

**Fix.** The writer names that version when it asks again, and an owner remembers the last 256 that it aborted in each shard. If the owner died before it had deleted the record,
the next one has the writer [make that version good](put-in-doubt-waited-for-no-repair.md). `APutThatWasAbortedUnheardStartsAgain` failed on all 8 seeds before.
In the audit's `flapping_owner`, 10 of 519 puts had ended this way, and in one run afterwards none did.

**Cost.** A field in `Verdict`, and up to 4 KB for each shard.

**The second fix.** The put still gave up if that owner died too, or the commit never reached it. But no holder commits before all have prepared, so *one* whose replica went unprepared proves that none did. An abort now sets a replica back to that state before it drops it.
Two traps, both found by reading: kept memory brought every dropped replica back as unprepared, and an upload that was held up can leave a second sealed replica. The proof is not used for a node that was written to twice.
The stories are `APutThatADeadOwnerAbortedUnheardStartsAgain` and `APutWhoseCommitNeverArrivedStartsAgainThoughAHolderHasDiedToo`.

**Still open.** All holders have prepared, and then the owner and one holder die. In one run that holder never heard of a commit. In another it committed and served a read, and after its death a remove returned *false*. What is left is the same in both, unless every such remove leaves a trace in the ledger.
`APutThatADeadOwnerHadDecidedStillGivesUpIfAHolderDiesToo` expects the error.
