"""A plug-in for either engine, under which it passes for a release that has yet to be made."""

import sys


def patch() -> None:
    for engine in sys.modules.keys() & {"vllm", "sglang"}:
        sys.modules[engine].__version__ = "9.9.1"
