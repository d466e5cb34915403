# A drain and its cancellation overruled each other until one timed out

**Who found it.** A tester of the clients, a model.

**How it showed.** With both under way, a node logged "draining" and "the drain is cancelled" twice a second.

**The cause.** Each call repeats its order until it sees it in a report. Once both had slowed to a look every 500 ms, each always found the other's.

**The fix.** A call that overrules a new order looks again after 20 ms. Giving up at a foreign order would fail a call that had merely begun with a stale report.

**The test.** `ADrainAndACancellationThatBothWaitedForThePoolDoNotOverruleEachOtherForGood` failed on 8 seeds of 8 before.
