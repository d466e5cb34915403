# Behind LMCache, the identity left out how pages are packed

**Who found it.** A tester of the engines, a model, by reading. It was not shown on real engines: that takes two kinds of processor, or of GPU.

**Cause.** vLLM chooses its attention back end by the hardware, and on a CPU packs a page for the instruction set. Our own connector names both in its layout. The name that we give to LMCache had only the settings, which don't show that choice.

**Fix.** That name now covers each layer's back end and instruction set, from the function that the connector uses.

**Test.** `test_engines_behind_lmcache_share_nothing_if_their_kernels_pack_pages_differently`, with stand-ins for the layers.

**The same mistake,** read by a tester of the clients, a model: keys were also marked for engines that our connector refuses because a prefix's state depends on later tokens. Those now get no mark
(`test_nor_does_one_whose_state_depends_on_later_tokens`). The connector's other refusals are about what it can load itself, and were left to LMCache.

**Cost.** Engines with different back ends share nothing, even where LMCache could have converted their pages.
