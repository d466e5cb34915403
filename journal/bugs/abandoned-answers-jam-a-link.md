# An overloaded client served no read, and refused none

**How it showed.** A developer ran the story `ReadsThatOverloadALinkAreStillRefused` on more seeds, and it failed on 13 of 199. In the worst, no read
finished for 4 s, and each waited until its deadline where it should have been *busy*. CI would have met one of those seeds after any change to the
dice.

**The cause.** A late chunk was always moved to the other holder, and each new read began with the shortest patience. The abandoned answers still
crossed the link, and filled it, so no answer came before its request was given up. Both holders then looked silent, and [reads that wait for silent
holders](stranded-reads-refuse-others.md) do not count as load.

**The fix.** A chunk moves to a holder that is itself shunned only once it has waited as long as that one has been silent, up to 0.5 s or the time
that it has left.

**The test.** That story, now on 64 seeds that include the old 8, with the same limit. None of 199 fails, and 6,840 of their reads succeed where 4,807
did.

**The cost.** When both holders have been silent and one recovers, a read that waits at the other may go back later than it did. Not measured on real
processes.
