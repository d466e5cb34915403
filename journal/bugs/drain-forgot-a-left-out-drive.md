# A drain said "empty" while one of its node's drives was left out

**Who found it.** A reader of the fixes, a model. A developer, a model, showed it in the simulator.

**How it showed.** A node restarted without its drives, and its drain succeeded, on all four seeds. The pool went on awaiting those drives, and destroyed nothing. But an operator who then retired the machine would have lost their objects.

**The cause.** A drain went by the node's own counts, and only [the log](../named-drives.md) knows of a drive that the node was not given.

**The fix.** A meta server says of a drained node whether it awaits a drive that was last at its address. The drain then ends as *unavailable*, once all else has moved, and says what to do.
The new field of `NodeStatus` lies in its padding. An older client still gets the old answer.

**An option that was dropped.** The node could count the folders that it skipped, as it counts held drives. That misses a new file where an SSD is not mounted, and `forget absent` could not end it.

**The cost.** After a drive has been replaced without a drain, that node's next drain fails until `forget absent`, which `status` already asks for.

**The tests.** `ADrainFailsWhileOneOfItsNodesIsLeftOut` and `ButNotForAnotherNodesOrOneThatIsForgotten`.

## At a new address

A tester of the operator's tools, a model, had shown the bug on real processes. That script now gets exit 3. A developer, a model, changed it to restart the node at a new address: the drain exited with 0, and 800 of 1,200 objects were left. With the drive mounted, 977 were, both before the drain and after it, since the node came back without its memory. That script now gets exit 3 too.

**The cause.** The log knows a drive's node only by its address.

**The fix.** If a drained node has skipped a drive, any drive that the pool awaits may be that one, and fails the drain.
That was not enough after a loss of power, on two seeds of four: the node's earlier run still counted as up, with the drive. So another node accounts for a drive only if it has been heard since the drained one started.

**The cost.** A node that runs without one of its `--disk` folders cannot finish a drain while another node with disks is down. Bring that one back first, or take the folder out of `--disk`: `forget absent` gives up that node's objects too.

**The test.** `ADrainAlsoFailsAtANewAddressIfItsNodeMissesOne`. It failed without either half of the fix.

**What it broke.** A tester of the fix, a model, drained a node that had never had its `--disk` folder, while another was restarting. The message said that the node lacked "a drive that it had", and advised `forget absent`. That cost the other node 400 objects.
The message now says that the drive only may be its own, to start the nodes that are down first, and what the command gives up. The drain still fails: exempting a restarting node's drives would also exempt those of the drained node's earlier address.
Only the words changed, so no test was added.

## At a new address, with nothing skipped

A node at a new address that had skipped nothing was still called empty. It had made a new file where its SSD should be, or the drive was taken out of `--disk`. On real processes the drain exited with 0, and left 487 of 977 objects behind.

**The fix** has two halves, and each has a story that failed without it on all four seeds.

- A drive that is left behind follows one that was beside it to its new address, in the log. So the evidence outlasts restarts of the node and of the servers. `AndIfItHasBroughtOnlyItsOtherDriveThere`.
- A node with a new drive, or none, is suspected of any absent drive, unless the two have been heard side by side. `SoItDoesThereIfItsNodeMissesNone`, which takes the place of `ButThereItStillSucceedsIfItsNodeMissesNone`, and `ButNotForANodeThatHasRunBesideIt`.

**Wrong guess.** The first version moved only drives that were left out. But the stopped node at the old address still stood for its other drive, so none was.

**The cost.** A server that has started since a node with disks went down has not heard it beside anyone. Nodes in their first run, and those without disks, then can't finish a drain until it is back or forgotten.
Suspecting every node that has started since would do that to all of them.

**Two runs that look alike.** In one, a host's only drive is not mounted, and its node starts twice at a new address. In the other that host is down, and a new host's node starts twice. The drain must succeed in the second, or no node could be drained beside a dead one.

## Still open

After a wipe, or a restore to before the drive's first use, the log no longer names the drive, and the drain succeeds. The same tester left 151 of 1,200 objects behind so. `SoItStillDoesAfterAWipe` shows it.
Failing whenever a node has skipped a drive and the log awaits unnamed nodes was weighed, and not built. After any wipe, each diskless host of `deploy/` could then be drained only after `forget absent`, which destroys.
