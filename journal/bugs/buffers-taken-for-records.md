# A node with a disk kept the memory that it had set aside for tiny objects

**Found by.** A tester of storage, a model, as a lead.

**How it showed.** After 300,000 tiny objects, many reads from the disk at once, and a clear, an empty node used 80 of its 256 MiB.

**Cause.** `Store::SettleLoans` gives a slab back only if the measured heap fits without it. The drives' pooled buffers, up to 128 MiB, were in that measurement.

**Fix.** Their resident pages are taken off. Freeing them instead would split the huge pages that reads rely on.

**Test.** `TheDrivesBuffersAreNotTakenForRecords` failed before. The tester's script now ends with nothing used.
