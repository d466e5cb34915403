# Going back to an older release ended a hold

**Who found it.** A tester of the fixes, a model.

**How it showed.** A node held 99 removed objects. It restarted with kept memory on `217af9ec`, and all were read again.

**The cause.** That release ignores the field that has the hold.

**The fix.** Kept memory with a hold has format 2, which that release refuses, so it starts empty. An old `synced` in place of that would not have worked: the old node drops a shard only if the log's base is above it, and after a wipe it is not.

That release also served what was held on a disk. A label now stores a held shard's last lease in a field that it does not know (`node/restart/label_control.h`). It drops that shard as too old, and keeps the others.
A new format for such labels was weighed. The old release would then fall back on the drive's other label, or lose the whole drive.

**What is left.** A hold reaches a label within 5 s, or at a stop. A disk from before then is barred by a meta server of this release. If the servers have gone back too, it is served, as that release always did after a wipe: no code of ours runs then.

**The tests.** `KeptMemoryWithAHoldHasAFormatThatOlderReleasesRefuse`, and `AnOlderReleaseFindsNoLeaseForAHeldShardAndThisOneStillDoes`, which fails on all four seeds without the fix.
With the real `217af9ec`, under either release's meta server, none of 100 removed objects was read. Without a hold, all 100 objects were.
