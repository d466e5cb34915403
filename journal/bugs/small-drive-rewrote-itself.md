# A small drive rewrote itself until its budget was spent, and each start renewed that

**Who found it.** A tester of storage, a model. The audit had found the budget's renewal.

**How it showed.** A node with 512 MiB of memory and a drive of 48 MiB was filled once. With no further put it wrote a day's budget.

**The cause.** An eighth of memory is saved ahead, which was more than the drive held. Each save overwrote another outgoing replica, which was then saved again. What had been spent was stored nowhere.

**The fix.** No more is saved ahead than half the drives hold. That alone leaves the loop to one large put, for which twice its size is saved ahead. So an outgoing replica that loses its copy is saved again only once.
The label has what has been spent. The time for which a node is down earns nothing, since only the date could tell it.

**The tests.** `ASmallDriveTakesEachObjectOnceAndNeverRewritesItselfForEver` and `ARestartDoesNotRenewTheBudget`.

**The cost.** A crash forgets up to a second of writes. A node whose drives hold under a quarter of its memory loses objects to smaller bursts.
