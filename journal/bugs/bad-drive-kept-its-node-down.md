# One stalled or rotten drive kept its node from starting

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** With one of two drives frozen, each new process exited with "in use already". Without io_uring the old one could not even end, and kept the port. A flipped bit in an ext4 inode also stopped every start.

**The causes.** The kernel keeps a file's lock until its transfers have ended, and that was taken for a second node. A thread that waits for a drive keeps all its process's descriptors open. Only five errors meant a bad drive, and `EBADMSG` was not one. An `open` had no time limit.

**The fix.** A node also takes a POSIX lock, which goes with its process. If only the old lock is left, or opening takes over 30 s, the node starts, and the drive is [held](../drives-in-doubt.md#a-drive-that-does-not-answer) until it opens.
Starting without it was the other option, but [the pool then stops waiting for it](sound-disk-emptied.md#left-open-at-the-time). A node whose drive has not answered closes every descriptor before it exits. The list is now of the errors that mean a wrong setting.

A first version still left out a drive whose opening failed. A tester of the fix, a model, showed that one second of such errors then emptied a sound drive, so that is held too.

**The tests.** `OneThatFailsToOpenIsTriedAgain`, `OneThatAnEndedProcessStillWritesToIsOpenedOnceItHasFinished` and `AnErrorThatNoSettingCausesMeansABadDrive`. The exit needs a frozen block device, so only the tester's script shows it.

**A killed node kept its port** without io_uring, since a thread that waits for a drive outlives the kill. Those threads now have a table of descriptors of their own, with only the drive in it, from Linux 5.9.
Callbacks need the others, so they run on one more thread, at the price of a wake-up for each batch, which was not measured. `ThreadsThatWaitForADriveHaveNoOtherDescriptor` failed before.

**The recipes in `deploy/` waited for each mount.** Now that [the pool waits for a drive that is left out](../named-drives.md), they start the node without it, by `--skip-missing-disks`. It is not the default, since a node makes missing folders, and refuses wrong ones.
To hold such a drive was the other option, but a container never sees a later mount, and a drain would wait for ever. `test_the_drop_in_gives_a_node_disks` and `test_a_node_gets_its_hosts_disks` have the case. Neither systemd nor a kubelet was run.

**Left open.**
A node of 217af9ec has no POSIX lock, so a newer one that is wrongly given its folder waits for it, and does not exit.
