"""The values that calls take and return."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

Key: TypeAlias = str | bytes

Buffers: TypeAlias = Any
"""Contiguous memory that offers the buffer protocol or DLPack (bytes, a NumPy array, a tensor), or `Pieces`
of such memory, or a list of either. Before Python 3.12 no type can say so.

The memory of one call is all in the host, or, except in `put_many`, all on one NVIDIA GPU. There the call
comes after the work queued on the current stream, and its copies have finished when it returns."""


@dataclass(frozen=True, slots=True)
class Strided:
    """A regular pattern of ranges, which travels as four numbers however long it is."""

    offset: int
    length: int
    stride: int
    count: int

    def __len__(self) -> int:
        return self.count

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return ((self.offset + i * self.stride, self.length) for i in range(self.count))


def strided(offset: int, length: int, stride: int, count: int) -> Strided:
    """`count` ranges of `length` bytes. The first starts at `offset`, each next one `stride` further on."""
    return Strided(offset, length, stride, count)


Ranges: TypeAlias = Iterable[tuple[int, int] | tuple[int, int, int, int] | Strided]
"""Each is (offset, length) or (offset, length, stride, count), in bytes. For thousands of them, an int64
array with two or four columns is fastest."""


@dataclass(frozen=True, slots=True)
class Pieces:
    """These byte ranges of `buffer`, in this order: many pages, without a Python object for each."""

    buffer: Buffers
    ranges: Ranges


ObjectPut: TypeAlias = tuple[Key, Buffers] | tuple[Key, Buffers, bytes]
"""One object of `Pool.put_many`: its key, its data, and perhaps its attributes."""


class ObjectRead(NamedTuple):
    """One object's share of `Pool.read_many`. The bytes of `ranges` fill `into`, both in the order given."""

    key: Key
    ranges: Ranges
    into: Buffers
    version: str | None = None
    """If set, any other version is a miss."""


@dataclass(frozen=True, slots=True)
class ObjectInfo:
    size: int
    version: str
    """Names one successful put. A key that is removed and written again has a new version."""
    holders: list[str]
    """The addresses of the nodes that hold a replica."""
    attributes: bytes


@dataclass(frozen=True, slots=True)
class Explanation:
    """Where an object is, or else why it is gone."""

    present: bool
    size: int
    tiers: dict[str, str]
    """For each holder's address: "memory", "disk", or "unknown" if that node did not say in time."""
    pinned_for: float
    """The seconds that are left of its pin, or 0."""
    ttl: float | None
    reason: str | None
    """As in `Miss`. None if it is present."""
    gone_for: float | None
    """For how many seconds, if that is known."""


def give_way() -> None:
    """Called during long native work, since entering a function is when Python lets another thread run."""
