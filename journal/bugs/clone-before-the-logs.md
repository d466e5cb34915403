# A clone that reached a restarted meta server first revived removed objects

**Who found it.** A tester of the fixes, a model. It came with [the fix of identity](../identity.md); `217af9ec` does not have it.

**How it showed.** A node ran on a clone of a running machine, with the original's flags. The original was paused and a meta server restarted. Of 45 keys that were then removed, all were read again when the original woke.

**The cause.** A new run from another host must answer at its address before it stands for the run before. But the new server had not yet read of the run before, so it compared the clone with itself.
The original then counted as restarted empty, and got no tombstones.

**The fix.** In a server's first 10 s, a node that it has not heard of, and that comes from another host than its address names, must answer at that address too. By then the server has the names from the logs or from an owner.

**Options that were dropped.** Asking this of every such node at any time would hide a node with a wrong `--advertise` from `status`. Emptying any run that the log has replaced would turn the wrong answer into a loss, and could empty sound nodes after a restore.

**The test.** `NorIsItIfItReachesARestartedServerBeforeThatHasReadTheLogs`, which failed before on all four seeds. The tester's script showed harm before, and shows none now.

**The cost.** A node on two networks, or one that advertises a name, joins a new server up to a heartbeat later. Not measured.

A clone can still pass for a restart in other ways. The original then [holds its objects](../identity.md).
