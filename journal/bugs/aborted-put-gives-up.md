# A put that was aborted unheard gives up before its deadline

**How it shows.** In the audit of `9a23212`, one put with a timeout of 6 s ended as *unavailable* after 2.1 s, beside a meta server whose network flapped. Nothing was lost.

**The cause.** A writer that hears no answer to its commit, and then finds the key empty, cannot tell an aborted put from one that was stored, read and removed. Putting it again would undo that remove.
So it goes on only if every holder shows that it never published the version, and a holder that has published it, or restarted, cannot.

**Still open.** No fix has been tried. The owner would have to remember the versions that it aborted. `APutThatWasAbortedUnheardStillGivesUpBeforeItsDeadline` expects the error.
