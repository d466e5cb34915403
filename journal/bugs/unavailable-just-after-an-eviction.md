# An object that had just been evicted was *unavailable*, and not a miss

**Found by** a review's script for another bug, whose last stat failed in 3 runs of 20 on a busy machine: "none of its holders can give its checksums".

**Cause.** A meta server names a holder until the news of the eviction reaches it, and a standby hears that up to 250 ms after the owner. The client asked the holder, was told that it had
nothing, and gave up after about 100 ms. A read did the same.

**Fix.** While every holder says that it lacks the version, the client keeps asking the meta servers until its deadline.

**Tests.** `AStatOfAnObjectWhoseEvictionIsNotYetKnownIsAMiss` and `AReadOfAnObjectWhoseEvictionIsNotYetKnownIsAMiss` each failed on all 8 seeds before, the first with that very message.

**Cost.** Such a call waits for the news, or for the takeover if the owner has died. With `fail_fast` it is *unavailable*, as before. Not measured.

**The script still fails,** in 3 runs of 20 and then 4 of 12, now at its deadline of 5 s, and its keys are misses about 8.5 s after the stat began. It restarts the pool with its node at a new address, so by
reading, the new owner waits a lease for the node at the old one, which may hold what it inherited. *Unavailable* is then the promised answer. With a pause of 12 s after that restart, 12 of 12 runs passed.

A later trial confirmed that. After such a restart we put 40 objects, let a second meta server join, and evicted them. A stat was *unavailable* for 8.9 s, and a miss at once if the node had kept its address
or no server joined. So the script fails when a handover falls between its puts and their eviction. The new owner cannot tell that the silent node was never given a copy, and promise 6 forbids a miss until it can.
