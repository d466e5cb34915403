# A drive that is missing at its node's upgrade is emptied

**Open.** A tester, which was a model, found it on the real programs at `6fb0be1d`. It breaks the promise that a drive that is left out costs only misses until it is back.

## How it showed

Under a new meta server, a node of `217af9ec` was restarted as the new program with one drive unmounted for 35 s. No key changed.
`status` said nothing, and the drive lost its 64 objects at its return, in 2 runs of 2. Nothing was lost if the node had been upgraded 6 s earlier, or if the drive only failed to open.
By reading, the old recipes kept such a node down and its drive safe, so for their users this is a regression.

## The cause

The tester took this from reading the code, and nobody has confirmed it.
An old node names no drives, and the new run names only those that it has. `WithoutMissing` tells nobody of the folder that it skipped, so the checkpoint moves on.

## The fix to try

No fix was attempted, for lack of time. Report a skipped folder as a drive that fails to open is reported, so that the checkpoint waits for it.

## The test

No test yet.
