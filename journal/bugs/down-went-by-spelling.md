# `down` left the disks, or stopped the pool of another folder

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** Through a symbolic link, `down` said "Stopped" and left the disks for good. In a copy of a pool's folder it stopped the original.

**The cause.** It compared paths as text, and never asked whether `cluster.json` had been written for this folder.

**The fix.** The recorded logs say where the pool was started. If that is another folder which still describes the same pool, this one is a copy, and `down` refuses.
Otherwise it is that folder, by whatever path, or the folder has been moved. `down` then stops the pool and deletes the disks that are here.

**The tests.** `test_down_in_a_copy_of_the_folder_stops_nothing` and `test_down_deletes_the_disks_by_whatever_path_it_comes`, which failed before. The tester's script showed harm before, and shows none now.

**The cost.** None.
