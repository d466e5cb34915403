# A drive that is missing at its node's upgrade is emptied

A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a drive that is left out costs only misses until it is back.

## How it showed

Under a new meta server, a node of `217af9ec` was restarted as the new program with one drive unmounted for 35 s. No key changed.
`status` said nothing, and the drive lost its 64 objects at its return, in 2 runs of 2. Nothing was lost if the node had been upgraded 6 s earlier, or if the drive only failed to open.
By reading, the old recipes kept such a node down and its drive safe, so for their users this is a regression.

## The cause

An old node names no drives, and the new run names only those that it has. `WithoutMissing` tells nobody of the folder that it skipped, so the checkpoint moves on.

## The fix

The log names a *placeholder* for the drives of each node of the older release. It does so when it hears such a node, and for every node in a log that the older release wrote, since a whole pool may be upgraded at once.
The placeholder is awaited like a drive, until a run at that address has no folder that is missing, unread or newly made. A new file counts since, without `--skip-missing-disks`, a node makes one where its SSD is not mounted.

Reporting a skipped folder as a drive that fails to open was weighed. But `forget absent` could then not end the wait while the folder is in `--disk`, and it misses the new file.

**The cost.** A drive that is added in the same restart as the upgrade looks like such a file, and `status` asks for `forget absent`.

**What is left.** A folder that is taken out of `--disk` in that restart is not awaited. Nothing knows of it.

## The tests

`OneThatIsMissingAtAnUpgradeIsAwaited`. The first version of the fix also awaited drives that had been new under the older server, which `NoneIsAwaitedAfterAnUpgradeWithAllOfThem` showed.

## With kept memory

A tester of the operator's tools, a model, lost 100 of 300 objects in the same way when the node had a custodian. Kept memory carries the incarnation through the upgrade, and a placeholder was dropped once its own run had named its drives.
It now stays while the node has a blank drive and has taken over a run that had disks. `SoIsOneWhoseNodeKeepsItsMemoryThroughTheUpgrade` failed before, and the tester's script shows no harm.
