# A read said *corrupt* during a takeover, though a holder had the object sound

**Found by** following up an old lead with a story. A holder that came back after its replica was rebuilt is in no replica set. If the others
were damaged and it had not yet reported to a new owner, the read said that every replica had failed.

**Cause.** A placement said that holders might be missing only if it listed fewer than the replica set.

**Fix.** It also says so while a holder is down or a registered node has yet to report, and whenever it comes from a standby. The read is then *unavailable*.

**Test.** The story `AReadSaysCorruptOnlyIfNoHolderCanBeMissing` failed on 8 of 8 seeds before.

**Cost.** None. The standby's feed lost a field.

## Two more causes

**How they showed.** Seed 2716 at `4ade420`, and one read in the audit's `bad_wire`.

**Causes.** A read that had seen any part fail its check turned the owner's *miss* into *corrupt*. In the seed, one holder was damaged, and the
sound one had been paused for over a lease. In the audit no replica was damaged: a bit flipped on the wire, and the object was removed during the
retry. Eight failed checks in a row on the wire gave *corrupt* too.

**Fix.** One rule, for both ways of ending: the placement is in date and lists every holder that there can be, and each has answered the read's
`Recheck` by finding the damage in its own memory. Otherwise the read is the *miss* or *unavailable* that it would have been. A holder that is away
now counts as a possible one even after its replica was rebuilt.

**Tests.** The stories `NorIsItCorruptOnceASoundHolderHasBeenSilentForALease` and `DamageOnTheWireIsNotCalledCorruption` each failed on 8 of 8 seeds before.
`TheReadThatFindsTheLastReplicaDamagedSaysCorrupt` keeps the true case. The simulator's check no longer excuses *corrupt* under damage on the wire.

**Cost.** A read that fails after a failed check first waits for that node's answer, 1 s at most. When two readers meet the same damage, the second gets *miss*.
