# A flood of concurrent puts evicts what a small tenant is reading

**This bug is open.**

**Who found it.** A tester of storage, a model.

**How it showed.** With no fault, 12 writers put objects of 40 MiB into three nodes of 256 MiB, and never read them. A namespace of 30 MiB lost objects that it read five times a second. With one writer it lost none. The puts under way must come to most of a node.

**The cause.** By reading: a namespace's footprint counts only what is published (`storage/index/namespaces.cc`), while its puts under way may take the whole node. So in `ChooseFairly` the flood is soon not the larger one, or has no victim.

**The fix to try.** Count unpublished pages in the footprint, and have a put wait or be refused if its own namespace is the larger and has no victim.

**The test.** `test_a_flood_of_concurrent_puts_evicts_nothing_that_a_small_tenant_uses` is expected to fail.
