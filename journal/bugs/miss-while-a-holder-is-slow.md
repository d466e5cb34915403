# An object whose put had timed out was a miss while a slow node confirmed it

**Found by** the simulator, at seed 83852 of `7113815`. One node's packets took 0.7 s each way. A put timed out after its record had landed. Over a second later both
replicas were published, and a read was still told *miss*, "it is still being written".

**Cause.** The owner said *miss* until both rounds of publication were over, however long they took. That is right while the writer waits, but this one had gone.

**Fix.** Once a put that has its record is 50 ms old, the owner tells readers to ask again. They get the object, or a miss if the put is aborted.

**Test.** The story `AnObjectThatASlowNodeHasYetToConfirmIsNoMiss` fails on all 8 seeds without it. The fix moved the dice, so the seed itself shows nothing now.

**Cost.** A read of such a key waits for the slow node, for up to 3 s if that has died. With `fail_fast` it is *unavailable*. Reads that race with a quick put still miss at once. Not measured.
