# A save that was under way overwrites held replicas (open)

**Who found it.** A tester of the fixes to making room, a model, on real processes.

**How it showed.** Full drives stalled under puts, were held, and answered again. 1 to 14 of about 180 held replicas never returned. They were among the drive's oldest, and their misses blamed a failed node.

**The cause.** The save that was under way goes on when the drive answers, and reuses segments. It would have evicted the same replicas from a sound drive. But held replicas are not in the tier, so nothing counts or reports them.

**Where it stands.** It was found too late in the round to try a fix. A held log should begin no segment, or `Readmit` should count what the log no longer has as evicted.

**The test.** `ASaveThatWasUnderWayStillOverwritesHeldReplicasUncounted`, which is expected to fail.
