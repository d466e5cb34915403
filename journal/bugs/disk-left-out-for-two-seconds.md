# A disk that was left out for 2 s was emptied

**Who found it.** A tester who checked a record of clients' calls, a model.

**How it showed.** A node was restarted without one of its two disks, and with both 2 s later, while another namespace saw a few puts and removes. Objects of the returning disk were lost. In another run a copy of a disk that was 10 s old lost objects, where the manual says half a minute.

**The cause.** There is no grace. `Checkpoints::OldestLabel` stops counting the missing disk's label as soon as the new run reports its own. The 15 s only space two checkpoints apart, so the next can pass the label within a second, and `DiskLabels::Judge` then disowns that shard. This was read, and the node's warning agrees.

**The fix.** [The log names drives](../named-drives.md), and the checkpoint waits for each. A copy of a running disk [is still not awaited](../named-drives.md#what-is-left).

**The tests.** `OneThatIsLeftOutIsAwaited`, `OneThatIsLeftOutMayReturnOnAnotherNodeOfAPoolThatHadNoneMeanwhile` and `ButItIsNotForgottenWithAnotherNode` failed on all four seeds while nodes named no drives.
