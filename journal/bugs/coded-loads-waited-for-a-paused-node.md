# Coded loads waited 100 ms for each object on a paused local node

**Found by.** A tester of the engines, a model.

**How it showed.** A load of 960 MiB in 120 objects went from 0.27 s to its timeout of 2 s, and came up short, though every object had a sound replica.

**Cause.** A coded read first tries a view, which cannot turn to another replica, and gives it 100 ms. Only that object remembered the failure.

**Fix.** Once a view has timed out, the pipeline tries none for 5 s (`NodeMemory::NodeStalled`). By then the pool names a silent node as a source no more. The tester's patch remembered it for one read, so each load would still have waited once.

**Test.** `test_a_load_asks_for_no_more_views_once_a_node_has_left_one_unanswered` counted 93 views before the fix, and allows 49. At first it looked at one load only, in which about 40 views succeed before the first timeout, and failed once by chance. It now takes the lesser of two. The script's loads take 0.22 s once, and then 0.08 s as before the pause, on a busy machine.

**The price.** The loads that are under way when the node stalls still wait 100 ms, once. For 5 s after any slow view, loads take an extra copy. That holds for all of a process's pools, since they share the pipeline.
