# Tests took a stranger for the server that they had killed

Under a load average of 200, seven of the engines' tests failed in setting up. Their pools' logs show that `heal` did not restart the meta server, which had been killed two minutes before.
In one pool it did so at the fifth try, and the remaining tests passed. `heal` skips only a process whose id is in `/proc`, so another process or thread had been given that id.

`LocalPool` now remembers what it has ended, and neither counts those ids as alive nor signals them. No test's limits or assertions changed.
