# A takeover in a large pool stalled on one page of the ledger

**Found by** [the fault test on 487 hosts](../six-hundred-machines.md#the-fault-test). Some shards still did not serve 17 s after a meta server had lost power, and 2,325 puts timed out. The checker has no promise that this breaks.

**Cause.** An heir reads the heads of all logs and all lists of nodes, and asked for them as one page of up to 1,000 cells. A list names every node of a view. The nodes' start and a cut of 49 had left over 700 lists, so the page had 6.7 MB.
The heirs asked at once, timed out after 1.5 s, and asked for the same page again. Every server's sweep also reads it, every 20 s. An etcd member grew from 70 to 556 MB.

**Fix.** It has two parts, and only the first is in the main line.

1. A page that fails is asked for again at an eighth of its size, so a scan ends even on a slow ledger.
2. On the branch `fewer-lists`, an heir reads the last owner's lists, and the others only if one is missing. A sweep reads only the lists that its server may delete.

With both, on the same machines, an heir read 0.4 MB, etcd stayed under 115 MB, and about ten puts timed out. **The first part alone has not run at that size.**

**Test.** `ATakeoverEndsThoughLargePagesNeverArriveInTime` failed on all 8 seeds before. So did the branch's `AnHeirDoesNotWaitForTheListsOfOtherServers`.

**Still open.** The second part adds a call to each takeover, which changes every seed's run, and seed 10000223 then failed. In it the ledger is wiped, both nodes lose power, and a meta server stays dead.
The pool goes on [waiting for that server](../../docs/guarantees.md#when-changes-wait-for-the-dead), though both nodes run again. By our reading the repaired log has a view with no list of members, which no node can close after a takeover.
That seems unrelated to how logs are read, but we did not confirm it, and left the part out.
