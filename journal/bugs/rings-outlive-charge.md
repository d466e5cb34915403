# Rings outlived their charge

**How it showed.** A review of `d553a18` had the node fault a ring in, hung up and kept its descriptor, over and over.

**The cause.** The charge ended with the connection, and the pages did not.

**The fix.** The node discards a ring's pages as its connection ends. Whoever touches them after that pays for them.

**The test.** `test_a_rings_pages_go_with_its_connection`, which failed before.

**The cost.** One system call for each ring.
