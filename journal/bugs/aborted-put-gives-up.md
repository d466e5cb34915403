# A put that was aborted unheard gives up before its deadline

**How it shows.** In the audit of `9a23212`, one put with a timeout of 6 s ended as *unavailable* after 2.1 s, beside a meta server whose network flapped. Nothing was lost.

**The cause.** A writer that hears no answer to its commit, and then finds the key empty, cannot tell an aborted put from one that was stored, read and removed. Putting it again would undo that remove.
So it goes on only if every holder shows that it never published the version, and a holder that has published it, or restarted, cannot.

**Fix.** The writer names that version when it asks again, and an owner remembers the last 256 that it aborted in each shard. If the owner died before it had deleted the record,
the next one has the writer [make that version good](put-in-doubt-waited-for-no-repair.md). `APutThatWasAbortedUnheardStartsAgain` failed on all 8 seeds before.
In the audit's `flapping_owner`, 10 of 519 puts had ended this way, and in one run afterwards none did.

**Cost.** A field in `Verdict`, and up to 4 KB for each shard.

**Still open.** If the key has no record, a holder cannot vouch, and no owner remembers an abort, the put still ends as *unavailable*: the owner has died too, or the commit never reached it.
Nothing that is left then differs from a put that was read and removed. Only a trace of each remove in the ledger would tell them apart, and I did not try that.
`APutThatADeadOwnerAbortedUnheardStillGivesUpBeforeItsDeadline` expects the error.
