# A namespace at its quota evicted first what it had just touched

**Who found it.** A tester of the core, a model.

**How it showed.** With no fault, 4 to 7 of 12 objects were lost 0.1 s after their last touch, while objects that were never used stayed. The engines keep a popular prefix by touching it.

**The cause.** The eviction order puts *young* replicas last, by when they became young, and a touch left that time alone. In a quiet pool everything under a small quota is young, so a touch did nothing.
By the same rule a touched old replica went before every young one.

**The fix.** A touch now moves a replica as a read does, which removes a rule. It still does not make a spare young again.

**The test.** `ATouchIsAUseWhetherOrNotItsObjectIsYoung`, which failed before. The tester's script now keeps all 12, with both replicas.

**The cost.** A young object is now the next to go if every other on its node has been touched since it was put, as it already was if they had been read.
