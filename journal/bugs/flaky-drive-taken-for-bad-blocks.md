# A drive that failed reads at random had sound objects dropped

**Who found it.** A tester of the core, a model, on `c08c5657`.

**How it showed.** For 30 s a tenth of a drive's requests failed, whatever their blocks. Of 25 objects that were read in 80 ranges, 5 were dropped as lying in bad blocks.

**The cause.** All the transfers of a failed read were tried again together, and the round failed if any did. With dozens of them, one nearly always did.

**The fix.** Each transfer is tried by itself, and never again once it has succeeded. Only one that fails in 40 rounds in a row is a bad block.

**The test.** `ADriveThatFailsReadsAtRandomLosesNoObject`, which failed without the fix.
