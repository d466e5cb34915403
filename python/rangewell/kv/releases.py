"""Which releases of an engine may use the pool. Any other starts all the same, and serves without it."""

import importlib
import inspect
from collections.abc import Callable, Sequence

from rangewell import _native

# It names a release that may use the pool before Rangewell has been tested with it, or is 1 for any. That
# gains the pool's hits there. It is off because a changed interface can give wrong tokens. Turn it on once
# the engine's `check` has passed. See journal/engines-releases.md.
OPT_IN = "RANGEWELL_UNTESTED_ENGINE"


def release_of(version: str) -> str:
    """Such as "0.36", which stands for its patches too."""
    return ".".join(version.split(".")[:2])


def is_allowed(version: str, tested: Sequence[str]) -> bool:
    return release_of(version) in tested or _native.variable(OPT_IN) in ("1", release_of(version), version)


def choose(
    engine: str, version: str, tested: Sequence[str], working: str, idle: Callable[[str], type]
) -> type:
    """The class that `working` names, as "module:class", or else what `idle` makes of the reason why not."""
    if not is_allowed(version, tested):
        return idle(
            f"it has been tested with {engine} {', '.join(tested)}, and this is {version}. To use the pool, "
            f"install a newer Rangewell. Or run `python -m rangewell.{engine.lower()}.check MODEL` with this "
            f"engine's options, and if that passes, set {OPT_IN}={release_of(version)}"
        )
    module, name = working.split(":")
    try:
        found: type = getattr(importlib.import_module(module), name)
    except (ImportError, AttributeError) as error:
        return idle(f"{engine} {version} lacks something that it needs ({error}). Install a newer Rangewell")
    if inspect.isabstract(found):
        wanted = ", ".join(sorted(vars(found)["__abstractmethods__"]))
        return idle(f"{engine} {version} wants methods that it lacks ({wanted}). Install a newer Rangewell")
    return found


def completed(partial: type, **members: object) -> type:
    """A subclass with those members, in which every abstract method does nothing."""
    stubs = dict.fromkeys(getattr(partial, "__abstractmethods__", ()), lambda *_, **__: None)
    return type(partial.__name__, (partial,), {"__module__": partial.__module__, **stubs, **members})
