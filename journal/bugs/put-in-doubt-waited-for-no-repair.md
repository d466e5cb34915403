# A put in doubt waited for a repair that never came

**Found by** the simulator, at seed 91702 of `7113815`. After the last fault, five puts ended as *unavailable*, "stored, but not all its replicas are complete".

**Cause.** In the two that I traced, a shard was handed over while their records were on the way, so the writers heard nothing. The new owner made one replica a spare, and the
full node shed it before the writer asked again. The writer then waited 8 s for a repair, but shed replicas are not repaired. That they replaced lost versions did not matter.

**Fix.** A writer that finds its own version with too few replicas now writes the missing ones itself (`meta/puts_in_doubt.cc`), and the wait for a repair is gone. That also serves
when a holder has died, when all have, and when a replacement of a lost version loses a replica, each of which could end as *unavailable*. The second commit writes no record, so it
cannot undo a remove. Once the owner has seen all the replicas together, one that is shed later is not missed.

**Tests.** `APutInDoubtMakesGoodAReplicaThatWasShed`, `APutInDoubtMakesGoodEveryReplicaThatItsRecordHasLost` and `APutThatReplacesALostObjectOutlastsTheLossOfAReplica` fail without it.
`APutThatIsBeingMadeGoodDoesNotUndoARemove` guards the new path. The fix moved the dice, so the seed itself shows nothing now.

**Cost.** `Place` and `Commit` each have a new field, and the protocol is now version 6: a tester showed that an older client took the new answer for *false*. Such a put sends its bytes again, and may evict as any put does. If the holder that it stood in for comes back, the object has a copy too many, as after a repair. Not measured.
