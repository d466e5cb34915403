"""When the engine's first process began to configure itself. Its workers start long after that."""

import multiprocessing
import os
import time

_VARIABLE = "_RANGEWELL_ENGINE_BEGAN"


def note() -> None:
    """vLLM loads its plug-ins in each of its processes, and before it reads any file of the model."""
    if multiprocessing.current_process().name == "MainProcess":
        os.environ[_VARIABLE] = repr(time.time())


def when() -> float:
    return float(os.environ.get(_VARIABLE, "inf"))
