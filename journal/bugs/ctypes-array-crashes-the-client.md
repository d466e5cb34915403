# Ranges in a ctypes array crashed the client

**Found by.** A tester of the latest fixes, a model, on a real pool.

**How it showed.** `read(key, ((c_int64 * 2) * 2)((4, 2), (0, 2)))` ended the process with SIGSEGV. The same array in a `memoryview` worked.

**Cause.** A ctypes array leaves its buffer's strides null even when they are asked for. nanobind's conversion to an `ndarray` reads them unchecked.

**Fix.** `WithStrides` puts a buffer that does not offer DLPack into a `memoryview`, which fills the strides in. It declines elements of no size, since nanobind divides by that size.

**Elsewhere.** The ranges of a `Pieces` or a view take the same path. The layers of a `kv.PagedMemory` had the same crash, and have the same fix. Data and destinations did not: `PyBuffer_IsContiguous` accepts null strides, and `BorrowTensor` is never given a buffer.

**Test.** `test_a_ctypes_array_has_no_strides_to_read`, in `tests/cluster/api/test_binding.py`.
