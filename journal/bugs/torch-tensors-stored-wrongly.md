# Some torch tensors were stored wrongly, or crashed the process

**How it showed.** A review of `d553a18` put a tensor of `float4_e2m1fn_x2`, was told True, and found half its bytes stored. A lazily
conjugated or negated tensor was stored with the wrong sign. A DTensor or a freed storage crashed the process.

**Cause.** nanobind's sizes leave out DLPack's lanes. And torch exports an address whether or not the tensor's values lie there.

**Fix.** `python/native/tensors.cc` counts the lanes. It refuses a tensor that does not lie within its storage, or whose sign is
yet to be applied, with a `ValueError` that says what to do. Calls and `kv.PagedMemory` both use it.

**Test.** `tests/engines/test_torch_tensors.py`, of which six cases fail without the fix.

**Cost.** Five more calls into torch for each tensor. Not measured.
