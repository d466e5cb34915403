# A pool's own ledger emptied the disks that were held for it

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** etcd's volume was over 30 s late, so the nodes held their disks. etcd was then restarted on its real data, with the nodes running. They rejoined their own pool, and erased the disks, though no key had changed.

**The cause.** Joining a pool that `init` made ended every hold, even one for that very pool. With any other pool, the node reported fresh labels, so the checkpoint could pass the held one.

**The fix.** A hold stays if its label is of the pool and the founding that the node joins. The node reports that label, and counts the drive as held, so the pool also waits for it after a stop.

**The test.** The story `NorDoesItsOwnLedgerIfThatReturnsUnderARunningNode`.

**A second fix.** The node had forgotten those replicas, so they were served only after its next start, and its first save to the drive ended the hold.
It now keeps their listings while it holds them, and takes the drive back as it does one that has been silent. Reading the drive again was the other option, but a scan would race with the labels that are being written.
The listings take about as much memory as those replicas' records did. The story is `AHeldDiskIsJudgedAsSoonAsItsOwnLedgerReturns`.
