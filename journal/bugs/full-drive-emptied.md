# A full drive was emptied by a restart

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** Other files filled the btrfs under a disk, whose objects all read well. 100 s later the node was restarted with a custodian, and they were gone.

**The cause.** A file system that copies on write reserves only each block's first write, so every label failed. After 60 s such a drive stopped holding the pool's checkpoint back, and the next run judged it by its stale label.

**The fix.** A drive holds the checkpoint for as long as it has replicas, so a crash loses none either. With kept memory [the label that could not be written](../drives-in-doubt.md#which-drive-is-it) stands in, even if the log has overflowed meanwhile.
The file is still not truly reserved there, and the manual says so. Marking it `nodatacow` would not survive a snapshot, and was not tried.

**The test.** `OneThatTakesNoLabelsLosesNothingInAnyRestart`.

**The cost.** That of [a node with disks that is away](../disk-restarts.md#what-it-costs), for as long as the drive takes no labels: after a takeover, every put waits for the ledger.
