# A held drive that was unmounted for a moment was given up

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** A drive was read-only at a start, so its node held it. The operator unmounted it for 3 s, as for `fsck`, and all 289 objects were lost.

**The cause.** The node tries the file every second, and made it if it was missing. So it made a blank one under the mount point. Those tries came with an earlier fix; before that, the node did not start.

**The fix.** A later try makes the file only in the very folder that the first try saw, by device and inode. My first idea was never to make it on a later try. But an operator who deletes a rotten file wants a new one, and a test says so.

**The test.** `ButNoneIsMadeInItsPlaceWhileItIsUnmounted` failed before.
