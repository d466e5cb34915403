# A client whose link was overloaded let every read time out, and refused none

**How it showed.** The story `ReadsThatOverloadALinkAreStillRefused` failed on its seed 7 when [another fix](loans-outlasted-their-connections.md) moved the dice. Of 200 reads, 2 were served and 4 refused.
On 200 seeds it failed 18 times, and 13 times without that fix.

**The cause.** An overdue chunk went to the other holder, though that was overdue as well. The abandoned bytes still crossed the link, so each new request was given up before its first byte came.
Both nodes then seemed silent, and reads that wait for silent nodes [don't count as load](stranded-reads-refuse-others.md).

**The fix.** A chunk moves to a holder that is itself suspect only once it has waited as long as that one has been silent, up to 0.5 s or the time that it has left.

**The tests.** That story now passes on 199 seeds, and CI runs 64 of them in place of 8.

**The cost.** When both holders have been silent and one recovers, a read that waits at the other may go back later than it did. Not measured.

**What failed.** Another rule let a chunk move once, and then stay while all its sources were suspect. A tester showed that it parked a read at a paused holder when the healthy one stalled for 40 ms:
12 of 12 reads with a timeout of 0.2 s failed, and none does now. `AReadDoesNotLeaveAHolderThatHasStalledForOneThatHasLongBeenSilent` fails on all 8 seeds with that rule. Its own unit test went with it.
