# A node started with more memory than its host or container had

**How it showed.** With `--memory` at four times its container's limit, or twice the host's RAM, a node started without a word. The kernel would have killed it as it filled, and all nodes of one size fill together.

**The fix.** `node` and `up` refuse that, and name a size that fits. The limit is the least of the host's RAM and of every control group above the process, of either version. Swap does not count.
They refuse only what can't work: the memory plus the allowance for keys and checksums. The size that they suggest has the wider margin of the manual.

`--overcommit` turns the check off. Our own tests of many tiny objects need it, since the allowance for keys grows with `--memory`.

**Not counted.** What other processes use. Free memory changes from moment to moment, and a node should not fail to restart because of it.

**The tests.** `tests/cluster/test_memory_limit.py`. Its control groups are mock files.
