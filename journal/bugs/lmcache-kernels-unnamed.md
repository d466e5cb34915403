# Behind LMCache, the identity left out how pages are packed

**Who found it.** A tester of the engines, a model, by reading. It was not shown on real engines: that takes two kinds of processor, or of GPU.

**Cause.** vLLM chooses its attention back end by the hardware, and on a CPU packs a page for the instruction set. Our own connector names both in its layout. The name that we give to LMCache had only the settings, which don't show that choice.

**Fix.** That name now covers each layer's back end and instruction set, from the function that the connector uses.

**Test.** `test_engines_behind_lmcache_share_nothing_if_their_kernels_pack_pages_differently`, with stand-ins for the layers.

**Cost.** Engines with different back ends share nothing, even where LMCache could have converted their pages.
