# A takeover in a large pool stalled on one page of the ledger

**Found by** [the fault test on 487 hosts](../six-hundred-machines.md#the-fault-test), which a developer, a model, ran. Some shards still did not serve 17 s after a meta server had lost power, and 2,325 puts timed out. The checker has no promise that this breaks.

**Cause.** An heir reads the heads of all logs and all lists of nodes, and asked for them as one page of up to 1,000 cells. A list names every node of a view. The nodes' start and a cut of 49 had left over 700 lists, so the page had 6.7 MB.
The heirs asked at once, timed out after 1.5 s, and asked for the same page again. Every server's sweep also reads it, every 20 s. An etcd member grew from 70 to 556 MB.

**The first fix.** A page that fails is asked for again at an eighth of its size, so a scan ends even on a slow ledger. `ATakeoverEndsThoughLargePagesNeverArriveInTime` failed on all 8 seeds before.

**An attempt.** An heir read the last owner's lists, and the others only if one was missing. On the same machines it then read 0.4 MB, etcd stayed under 115 MB, and about ten puts timed out.
It was left out since it added a call to each takeover, and seed 10000223 then failed: a wipe, both nodes without power, and a server that stays dead. That is the case of [a view without names](closed-view-was-not-logged.md), which is now fixed. The branch is gone, so the seed could not be replayed.

**The second fix.** The first page has the heads and 48 lists, which is all that a small pool has. Later pages have only keys. An heir then reads just the lists that its logs refer to, whoever made them, and a sweep reads none.
The story is `NeitherAnHeirNorASweepReadsTheListsThatItDoesNotNeed`.

**On one machine,** with 300 nodes on four shared cores, a meta server was killed soon after they had joined, once for each release. Puts resumed after 3.3 s in both, and no read failed, so this did not show the stall.
etcd sent 2.3 MB meanwhile with 0.9 MB of lists for `217af9ec`, and 2.1 MB with 2.2 MB of lists after the fix.
