"""Names a model and its settings, for `Layout.model`.

State may be shared only between engines that would have computed the same thing. Engines have hundreds of
settings and gain more with each release, so no list of those that matter can stay complete. We take every
setting, and list the ones that are known not to matter. A gap in that list costs hits, never a wrong answer.
"""

import dataclasses
import enum
import fnmatch
import hashlib
import json
import logging
import pathlib
import re
import types
from collections.abc import Callable, Iterable, Iterator, Mapping, Set

# Raise this after fixing a way to save wrong state, so that what was saved until then never matches.
_GENERATION = "2"

Contents = Callable[[str], str | None]
"""Names what a string leads to, if it is a path. `Weights.contents` does."""


def name_model(
    settings: object,
    left_out: Mapping[str, str],
    ignored: Iterable[str],
    contents: Contents,
    log: logging.Logger,
) -> str:
    """`left_out` has, for each part of the settings, patterns for its fields. `ignored` has the user's."""
    described = describe(settings, left_out, ignored, contents)
    name = digest(described | {"generation of saves": _GENERATION})
    log.info("Rangewell shares state with engines whose identity is %s", name)
    log.debug("Rangewell made that identity from %s", json.dumps(described, indent=0, sort_keys=True))
    return name


def describe(
    settings: object, left_out: Mapping[str, str], ignored: Iterable[str], contents: Contents
) -> dict[str, str]:
    patterns = [part + field for part, fields in left_out.items() for field in fields.split()]
    return flatten(settings, [*patterns, *ignored], contents)


def flatten(
    settings: object, leave_out: Iterable[str], contents: Contents = lambda _: None
) -> dict[str, str]:
    """Every value in a tree of objects, mappings and lists, by its dotted name.

    `leave_out` has shell patterns for the names to skip, each with all that lies below it.
    """
    skipped = re.compile("|".join(map(fnmatch.translate, ["?*.__*__", *leave_out])))

    def walk(name: str, value: object, parents: frozenset[int]) -> Iterator[tuple[str, str]]:
        if skipped.match(name) or id(value) in parents:
            return
        label, children = _take_apart(value)
        # A path outlives what it leads to, and nothing says which settings are paths.
        found = contents(str(value)) if isinstance(value, str | pathlib.PurePath) else None
        yield name, f"{label}, which holds {found}" if found else label
        for key, child in children:
            yield from walk(f"{name}.{key}" if name else str(key), child, parents | {id(value)})

    return dict(walk("", settings, frozenset()))


def digest(settings: Mapping[str, str]) -> str:
    return hashlib.blake2b(json.dumps(settings, sort_keys=True).encode(), digest_size=16).hexdigest()


def _take_apart(value: object) -> tuple[str, Iterable[tuple[object, object]]]:
    """What a value is, and its parts by name."""
    if isinstance(value, str | int | float | enum.Enum | pathlib.PurePath):
        return repr(value), ()
    if isinstance(value, type | types.FunctionType):
        return f"{value.__module__}.{value.__qualname__}", ()
    if isinstance(value, Mapping):
        return "mapping", value.items()
    if isinstance(value, Set):  # Its order differs from one process to the next.
        return "set", enumerate(sorted(value, key=repr))
    if isinstance(value, list | tuple):
        return "list", enumerate(value)
    if hasattr(value, "tolist"):  # The repr of a long array leaves out its middle.
        return repr(value.tolist()), ()
    if getattr(value, "__dict__", None):
        return type(value).__qualname__, vars(value).items()
    if dataclasses.is_dataclass(value):  # With slots. Its repr would tell a tuple from a list.
        return type(value).__qualname__, ((f.name, getattr(value, f.name)) for f in dataclasses.fields(value))
    return repr(value), ()  # If this holds an address, no two engines agree, which errs on the safe side.
