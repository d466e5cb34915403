# The check of `--memory` ignored what disks need

**Cause.** The records of what is on a node's disks may take a second 32nd of `--memory`, plus 32 MiB. `CheckMemoryFits` counted only the first.

**Fix.** It counts both. The size that it advises also leaves room for the drives' buffers. Buffers are no ground for a refusal, with or without disks, since they depend on the load.

**Test.** `test_what_disks_need_counts` failed before.
