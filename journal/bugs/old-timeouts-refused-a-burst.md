# Calls that had timed out seconds before made a later put *busy*

**Who found it.** The simulator, in seed 40000231, once a change to the marks had given that seed another run. A fixer, a model, traced it.

**How it showed.** A client's puts timed out after 20 s of faults. It was idle for 7 s, and then made five puts at once. One was refused as *busy*.

**The cause.** Admission goes by the waits of the latest calls, however long ago those ended.

**The fix.** A queue that has been empty for a second forgets its typical wait.

**The test.** `CallsThatTimedOutSecondsAgoRefuseNoBurst`. Without the fix, 48 of its 50 calls are refused.
