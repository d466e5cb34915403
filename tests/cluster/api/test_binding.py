"""A call from Python raises, and never crashes or hangs the interpreter."""

import os

import numpy as np
import pytest

from local_pool import PATIENCE, run_python

PRELUDE = """
import builtins, contextlib, resource, sys, threading, time, rangewell
pool = rangewell.connect(*sys.argv[1:], threads=2, timeout=60)
assert pool.put("k", b"12345678", 60) and pool.read("k", timeout=60) == b"12345678"
"""


@pytest.mark.skipif("san" in os.environ.get("LD_PRELOAD", ""), reason="a sanitizer's allocator never throws")
def test_a_call_that_runs_out_of_memory_raises_and_the_connection_goes_on(shared_pool, namespace):
    script = """
into = bytearray(1 << 22)
limits = resource.getrlimit(resource.RLIMIT_AS)
mapped = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (mapped + (50 << 20), limits[1]))
try:
    pool.read("k", [(0, 1, 0, len(into))], into=into, timeout=60)
    sys.exit("the read had memory enough")
except MemoryError:
    resource.setrlimit(resource.RLIMIT_AS, limits)
assert pool.read("k", timeout=60) == b"12345678"
"""
    run_python(PRELUDE + script, shared_pool.address, namespace)


def test_the_first_failure_imports_nothing(shared_pool, namespace):
    """An import hook may give up the GIL, and two threads that failed at once then waited for each other."""
    script = """
imported, real = [], builtins.__import__
builtins.__import__ = lambda name, *rest: imported.append(name) or real(name, *rest)
with contextlib.suppress(rangewell.Miss):
    pool.read("absent", [(0, 1)], timeout=60)
assert not imported, imported
"""
    run_python(PRELUDE + script, shared_pool.address, namespace)


@pytest.mark.parametrize(
    "array",
    [
        np.empty(2, object),
        memoryview(np.empty(2, object)),
        np.empty(2, [("count", int), ("name", object)]),
        np.empty(2, [("when", "datetime64[s]"), ("name", object)]),
    ],
    ids=["array", "view", "records", "records with no format"],
)
def test_pointers_to_objects_are_neither_stored_nor_overwritten(pool, array):
    with pytest.raises(ValueError, match="Python objects"):
        pool.put("k", array)
    with pytest.raises(ValueError, match="Python objects"):
        pool.read("k", [(0, 8)], into=array)


def test_records_of_plain_values_are_stored(pool):
    arrays = [np.ones(2, [("Offset", int)]), np.ones(2, "datetime64[s]")]
    assert pool.put("k", arrays, PATIENCE)
    assert pool.read("k", timeout=PATIENCE) == b"".join(array.tobytes() for array in arrays)


def test_a_whole_read_fits_the_object_that_has_replaced_a_larger_one(shared_pool, namespace, pool):
    assert pool.put("k", bytes(5000), PATIENCE)
    assert len(pool.read("k", timeout=PATIENCE)) == 5000
    with shared_pool.connect(namespace) as other:
        assert other.remove("k", PATIENCE)
        assert other.put("k", b"smaller", PATIENCE)
    assert pool.read("k", into=bytearray(7), timeout=PATIENCE) == b"smaller"
    with pytest.raises(ValueError, match="destination"):
        pool.read("k", into=bytearray(6), timeout=PATIENCE)


@pytest.mark.parametrize(
    "script",
    [
        'assert pool.read("k", table, timeout=60) == b"5612"',
        'assert pool.read("k", ((ctypes.c_int32 * 2) * 1)((4, 2)), timeout=60) == b"56"',
        'pool.put("p", rangewell.Pieces(b"abcdef", table), 60); assert pool.read("p", timeout=60) == b"efab"',
        "assert rangewell.kv.PagedMemory([table]).page_bytes == 16",
        "with contextlib.suppress(ValueError): sys.exit(repr(rangewell.kv.PagedMemory([(Empty * 2)()])))",
    ],
    ids=["ranges", "narrow ranges", "pieces", "layers", "elements of no size"],
)
def test_a_ctypes_array_has_no_strides_to_read(shared_pool, namespace, script):
    arrays = """
import ctypes, rangewell.kv
table = ((ctypes.c_int64 * 2) * 2)((4, 2), (0, 2))
class Empty(ctypes.Union):
    _fields_ = []
"""
    run_python(PRELUDE + arrays + script, shared_pool.address, namespace)
