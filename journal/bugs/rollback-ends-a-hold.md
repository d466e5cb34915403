# Going back to an older release ended a hold

**Who found it.** A tester of the fixes, a model.

**How it showed.** A node held 99 removed objects. It restarted with kept memory on `217af9ec`, and all were read again.

**The cause.** That release ignores the field that has the hold.

**The fix.** Kept memory with a hold has format 2, which that release refuses, so it starts empty. An old `synced` in place of that would not have worked: the old node drops a shard only if the log's base is above it, and after a wipe it is not.

**Still open.** That release still serves what is held on a disk. The changelog says so.

**The test.** `KeptMemoryWithAHoldHasAFormatThatOlderReleasesRefuse`.
