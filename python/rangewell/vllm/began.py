"""When the engine's first process began to configure itself. Its workers start long after that."""

import multiprocessing
import os
import time
from typing import Any

_VARIABLE = "_RANGEWELL_ENGINE_BEGAN"


def note() -> None:
    """vLLM loads its plug-ins in each of its processes, and before it reads any file of the model."""
    if multiprocessing.current_process().name == "MainProcess":
        os.environ[_VARIABLE] = repr(time.time())


def when() -> float:
    return float(os.environ.get(_VARIABLE, "inf"))


def is_known(parallel: Any) -> bool:
    """Whether that process surely started this one, and so has its clock and its files."""
    one_front_end = not (parallel.data_parallel_external_lb or parallel.data_parallel_hybrid_lb)
    return (
        _VARIABLE in os.environ
        and parallel.distributed_executor_backend in ("uni", "mp", "external_launcher")
        and parallel.data_parallel_backend == "mp"
        and parallel.nnodes == 1
        and not (one_front_end and parallel.data_parallel_master_ip not in ("127.0.0.1", "::1", "localhost"))
    )
