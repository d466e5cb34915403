# A put gave up when only a meta server was killed

**Who found it.** A tester of the fixes, a model.

**How it showed.** In ten kills under 128 writers, up to 16 puts were *unavailable*: "a server failed during the put, and the key is empty".

**The cause.** All holders had prepared, and the standby had not heard. It then said that the key was empty before the holders had been told to drop their replicas. The writer asked them once for proof that it was never published, which a prepared replica cannot give.

**The fix.** A node that still has the replica answers "retry", and the writer asks the owner and the holders again.

**The test.** `APutThatTheStandbyMissedWaitsForItsHoldersToHearThatItIsAborted` failed on 8 seeds of 8 before. My first story let the standby hear of the put, and passed without the fix.
The tester's script now shows no harm.
