# Under `ulimit -f` a node died at its first put

**How it showed.** A review of `d553a18` saw it killed by SIGXFSZ.

**The cause.** Slabs are files to the kernel.

**The fix.** The program ignores that signal. A slab that is too long then gets private memory, as it does after any other failure.

**The test.** `test_a_node_serves_under_a_limit_on_the_size_of_files`, which failed before.

**The cost.** Such a node copies its answers into sockets.
