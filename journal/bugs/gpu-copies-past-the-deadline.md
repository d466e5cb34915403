# A load into a GPU ended several kernels late

**How it showed.** A review of `d553a18` gave a load 0.2 s, on a stand-in for a GPU whose copies each wait for a kernel of 0.4 s. It ended four
kernels late.

**The cause.** A load may not end while a copy into its buffers is under way, and every copy that it had queued was still run.

**The fix.** A copy that has not begun by its deadline is dropped. The same load now ends 0.21 s late, when the one copy that had begun is over. That
copy cannot be called back, and a late call is better than a touched buffer, so this much is a [known issue](../../README.md#known-issues).

**The test.** `CopyQueue.DropsCopiesThatHaveNotBegunByTheirDeadline`.

**The cost.** One reading of the clock for each copy.
