# A drain gave up while another node's drive rested

**Who found it.** The story `ADrainUsesTheFreeRoomOfDrivesThatNoPutHasUsedLately`, when a model's change gave its first seed another run.

**How it showed.** One write to a drive failed in mid-drain. After 4 s the command said that 7 replicas had nowhere to go, and to add a node.

**The cause.** A drive offers no room for 10 s after a failed write, and the command gave up after 3 s without room.

**The fix.** In a pool with disks it waits 13 s. So it says 10 s later that such a pool is really full.

**The test.** `ADrainOutlastsTheRestOfADriveThatFailedAWrite`.
