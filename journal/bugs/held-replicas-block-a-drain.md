# A drain of a node with held replicas never ended

**Who found it.** The model that built the holding of replicas.

**How it showed.** The drain waited for its whole timeout, and then said that it was going on.

**The cause.** Held replicas are in no index, so nothing moves them.

**The fix.** The drain ends with an error that names the ways out, once it has moved nothing for 3 s. Copying them would serve them, and calling the node empty would lose them.

**The test.** `ADrainOfAHolderSaysWhatIsInItsWay`.
