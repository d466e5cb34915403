"""Describes the code of a configuration whose class came with the model.

vLLM's front end imports such a class and sends its workers the class itself. They may have no file of it, or
another one, so it is described by what it holds.
"""

import copyreg
import enum
import functools
import pickle
import types
from collections.abc import Iterator, Mapping, Set

PACKAGE = "transformers_modules."  # Where transformers puts the code that comes with a model.
_PLAIN = str | bytes | int | float | complex | enum.Enum | None
# Python adds the first to a class once it has been pickled, and may make the second from addresses.
_INCIDENTAL = ("__slotnames__", "__doc__")


def describe(config: object) -> str:
    """The same in every process that runs the same code. It covers the configurations within this one."""
    return _describe(type(config), frozenset()) + "".join(
        describe(part) for part in getattr(config, "__dict__", {}).values() if hasattr(part, "model_type")
    )


def _describe(value: object, parents: frozenset[int]) -> str:
    if isinstance(value, str) and value.startswith(PACKAGE):
        return PACKAGE  # The rest of a module's name says where its file lies.
    if isinstance(value, _PLAIN):
        return repr(value)
    label = getattr(value, "__qualname__", type(value).__qualname__)
    parts = [] if id(value) in parents else [_describe(part, parents | {id(value)}) for part in _parts(value)]
    return f"{label}({','.join(sorted(parts) if isinstance(value, Set) else parts)})"


def _parts(value: object) -> list[object]:
    if isinstance(value, Mapping):
        return list(value.items())
    if isinstance(value, list | tuple | Set):
        return list(value)
    if isinstance(value, types.CodeType):
        return [value.co_code, value.co_consts, value.co_names]
    if isinstance(value, property):
        return [value.fget, value.fset]
    if isinstance(value, functools.cached_property):
        return [value.func]
    if isinstance(value, staticmethod | classmethod):
        return [value.__func__]
    if isinstance(value, types.ModuleType):
        own = {name: part for name, part in vars(value).items() if not name.startswith("__")}
        return _by_name(own) if value.__name__.startswith(PACKAGE) else [value.__name__]
    if not isinstance(value, type | types.FunctionType):
        return _as_pickled(value)
    if not str(value.__module__).startswith(PACKAGE):
        return []
    if isinstance(value, types.FunctionType):
        used = {name: value.__globals__[name] for name in _names(value.__code__) if name in value.__globals__}
        cells = [cell.cell_contents for cell in value.__closure__ or () if cell != types.CellType()]
        return [value.__code__, value.__defaults__, value.__kwdefaults__, cells, _by_name(used)]
    return [value.__bases__, _by_name(vars(value))]


def _by_name(scope: Mapping[str, object]) -> list[object]:
    return [(name, scope[name]) for name in sorted(scope) if name not in _INCIDENTAL]


def _as_pickled(value: object) -> list[object]:
    """An instance that can't be pickled was not sent either, and Python made it anew with its class."""
    try:
        reduce = copyreg.dispatch_table.get(type(value))
        recipe = reduce(value) if reduce else value.__reduce_ex__(2)
    except (TypeError, pickle.PicklingError):
        return []
    steps = [recipe] if isinstance(recipe, str) else recipe
    return [list(step) if isinstance(step, Iterator) else step for step in steps]


def _names(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _names(inner)
