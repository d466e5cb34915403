# SIGTERM ran out of descriptors, and kept nothing

**Who found it.** A tester who read the code against its dependencies, a model.

**How it showed.** A node with 500 slabs and 60 clients, under `ulimit -n 1024`, served well. At SIGTERM it lost every object, though it had a custodian.

**The cause.** It duplicated each slab's descriptor, and had none left for the index.

**The same kind.** A node whose connections had taken every descriptor could not look for its custodian, and stopped for good. The deposit needs five more. A slab that was first used at such a time has private memory, and was left out with no word.

**The fix.** The descriptors are moved. Five are reserved from the start. A look that fails for want of one counts as finding the custodian. Connections are closed before the save, and a private slab is then copied to shared memory.

**The tests.** `test_a_node_that_has_used_every_descriptor_keeps_its_objects_through_a_restart` and `ASlabThatWasFilledWithNoDescriptorToSpareIsKeptToo`.

**The cost.** Five descriptors. A node with more slabs than its limit allows descriptors still cannot keep the rest.
