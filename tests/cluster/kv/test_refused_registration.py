"""A GPU's driver may refuse to register a node's memory. Loads must then work, and say what it costs."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from known.test_late_calls import ON_GPU, library
from local_pool import LocalPool, run_python

LOADS = """
ctypes.c_int.in_dll(driver, "refuses_read_only").value = 1
import json
from rangewell._device import pipeline_of

with rangewell.connect(sys.argv[1], timeout=60) as pool:
    pool.put("k", bytes(1 << 20), timeout=60)
    loads_since = 0
    while loads_since < 5:
        loads_since += pipeline_of(0).counters()["refused_registrations"] > 0
        OnGpu.array[:] = 1
        pool.read("k", into=OnGpu(), timeout=60)
        assert not OnGpu.array.any()
    print(json.dumps(pipeline_of(0).counters()))
"""


def test_a_refusal_is_counted_and_logged_once(
    start_pool: Callable[..., LocalPool], tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    driver = library("busy_gpu.c", tmp_path / "libcuda.so.1")
    counters = json.loads(run_python(ON_GPU + LOADS, cluster.address, driver, RANGEWELL_SHARED_MEMORY="1"))
    assert counters["refused_registrations"] > 0 and counters["bytes_from_node"] == 0
    assert capfd.readouterr().err.count("the GPU refused to register") == 1
