# A drain could drop what had become the last replica

**Found by** a review of `d553a18`, in the simulator: a paused node obeyed an old order to drop, after the other holder had died.

**Cause.** The owner asked the holders that stay, and then sent an order that was good for ever.

**Fix.** The draining node asks them itself, at their addresses, and acts on no answer that is older than 500 ms. A holder can still die while
its answer is on the way. No protocol that drops can avoid that, and it is the same loss as its dying a moment later.

**Test.** The story `ADrainDoesNotDropWhatHasBecomeTheLastReplica` fails on all 8 seeds without it.

**Cost.** A draining node drops one replica for each round trip. Not measured.
