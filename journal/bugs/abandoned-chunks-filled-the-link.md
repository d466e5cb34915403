# A client whose link was overloaded let every read time out, and refused none

**How it showed.** The story `ReadsThatOverloadALinkAreStillRefused` failed on its seed 7 when [another fix](loans-outlasted-their-connections.md) moved the dice. Of 200 reads, 2 were served and 4 refused.
On 200 seeds it failed 18 times, and 13 times without that fix.

**The cause.** An overdue chunk went to the other holder, though that was overdue as well. The abandoned bytes still crossed the link, so each new request was given up before its first byte came.
Both nodes then seemed silent, and reads that wait for silent nodes [don't count as load](stranded-reads-refuse-others.md).

**The fix.** After one move, a chunk stays where it is while all of its sources are suspect, just as if it had no other. It moves when one is due for a trial, or after 0.5 s of silence.

**The tests.** `Recovery.AChunkIsNotAbandonedForASourceThatIsLateToo` fails without the fix. The story now passes on 400 seeds, and CI runs 64 of them in place of 8.

**The cost.** A read that leaves one holder for being late, and finds the other silent, can wait up to 0.5 s where it waited about 30 ms. Not measured.

**Another fix** was made at the same time, and passed 199 seeds: a chunk moved to a suspect only once it had waited as long as that one had been silent. One rule is enough, so it was taken out.
