# Two labels were written in reverse, and a stop took 10 s

**Who found it.** The simulator, in seeds 43000759 and 43004684 of 217af9ec. An earlier developer, a model, confirmed the cause.

**How it showed.** A node that was stopped just as it began a label took 10 s to exit. Its objects became misses, and listings lacked them.

**The cause.** A drive runs its callbacks in any order. The older label arrived second and was written last, and the stop waited in vain for the newer one to be the last.

**The fix.** The log ignores a label that a higher number has overtaken. Making `Drive::Post` keep its order was the other option, but would be a further rule for three drives, and nothing else needs it.
A stop also no longer waits for a drive that is held.

**The test.** `OfTwoLabelsThatReachTheDriveInReverseTheLaterStays`.

**Seed 28003419 was the check's fault.** Its node had no custodian and nothing on its disks, so it said goodbye for good, and its object was rightly a miss 5 ms later. The simulator counted it as a holder until its process ended.
It now counts such a node's memory as gone from its goodbye. `ANodeThatStopsWithNothingOnThemLeavesAtOnce` is that case, and has a false miss under the old check.

**The cost.** None.
