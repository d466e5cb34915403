# A change could end as denied after it had taken effect

**Found by** a tester of the operator's tools, a model, by reading. A story that loses the answer and then weakens the token confirmed it.

**Cause.** *Busy*, *invalid* and *corrupt* became *unavailable* while an earlier attempt was in doubt, but *denied* did not. Removes and quota changes kept no note of doubt at all.

**Fix.** *Denied* follows the same rule, with its reason in the message, and all three kinds of change note their doubt.

**Test.** The story `AChangeThatMayHaveTakenEffectDoesNotEndAsDenied`, for puts and removes.
