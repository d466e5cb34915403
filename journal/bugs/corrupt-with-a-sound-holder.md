# A read said *corrupt* during a takeover, though a holder had the object sound

**Found by** following up an old lead with a story. A holder that came back after its replica was rebuilt is in no replica set. If the others
were damaged and it had not yet reported to a new owner, the read said that every replica had failed.

**Cause.** A placement said that holders might be missing only if it listed fewer than the replica set.

**Fix.** It also says so while a holder is down or a registered node has yet to report, and whenever it comes from a standby. The read is then *unavailable*.

**Test.** The story `AReadSaysCorruptOnlyIfNoHolderCanBeMissing` failed on 8 of 8 seeds before.

**Cost.** None. The standby's feed lost a field.
