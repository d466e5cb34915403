# After a crash, `up` deleted the pool's disks and ledger

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** Every process of a local pool was killed, and the same `rangewell up --disk-size` run again. All 50 objects on the disks and the quota were gone, with no word.

**The cause.** `up` dismantled whatever its folder held if no process ran. That dates from when a pool had only memory.

**The same kind,** found by the lead developer, a model. `up` in the foreground dismantled the pool at SIGTERM or SIGHUP, which a reboot sends. With no `cluster.json` it deleted the ledger, and gave the disks to a new pool.
`cluster.json` was not synced, so a power cut could leave it empty.

**The fix.** `up` runs the recorded command lines again, with today's program. It refuses, and changes nothing, if the options differ, the folder has moved or is a copy, a port is taken, or `cluster.json` is gone.
The ports are reserved before any process starts, since a node that met another pool's meta server there would give its disk to that pool. Only `down` and Ctrl-C delete disks.

**Options that were dropped.** Resuming with other options: fewer nodes or another disk size would lose objects. New ports: the old meta servers and nodes would then count as dead together, and changes would wait for them.
Recording the options in `cluster.json`: a pool of the last release has none, so they are read back from its command lines.

**The tests.** `test_up_resumes_a_pool_that_has_crashed`, `test_the_signal_of_a_reboot_leaves_the_disks_of_a_pool_in_the_foreground` and `test_up_changes_nothing_where_it_cannot_resume`, which all failed before.
The tester's script showed harm before, and shows none now.

**The cost.** A resumed pool serves after about 6 s, and a new one after 0.3 s. To change the options after a crash takes a `down`.
