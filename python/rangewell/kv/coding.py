"""How an object holds its pages: as they are, or in the lossless code of src/device/bf16_code.h.

The writer of each object chooses, and every reader takes both forms under the same key. A coded object has a
mark after the ids in its attributes, and its size tells how much room each page takes. A release that
does not know a mark takes the object for a miss, since its attributes are not whole ids.
"""

import contextlib
import mmap
from collections.abc import Iterator

import rangewell
from rangewell import _native
from rangewell.kv.layout import Layout
from rangewell.kv.padding import LEAST_OBJECT_BYTES
from rangewell.kv.prompt import ID_BYTES

BY_DEFAULT = (
    True  # The pool holds a third more, and a local load takes a little longer: journal/coding-bf16.md.
)

_MARK = b"bf16/1"  # Shorter than an id.
_MADV_FREE = 8  # A Python that was built for an old libc lacks the name.

_idle_rooms: list[mmap.mmap] = []  # As many as there have been saves at once.


def suits(layout: Layout) -> bool:
    """Other types would come back as exactly, but don't shrink."""
    return "bfloat16" in layout.dtype or "bf16" in layout.dtype


def listed_ids(info: rangewell.ObjectInfo) -> bytes:
    return info.attributes[: len(info.attributes) // ID_BYTES * ID_BYTES]


def stored_page_bytes(layout: Layout, info: rangewell.ObjectInfo) -> int | None:
    """The room that each page takes, or None if the object does not hold state of this layout."""
    listed = listed_ids(info)
    mark, pages = info.attributes[len(listed) :], len(listed) // ID_BYTES * layout.layers
    if not mark:
        return layout.page_bytes if info.size == pages * layout.page_bytes else None
    unit, units = _units(layout)
    if mark != _MARK or not pages or info.size % (pages * units):
        return None
    slot = info.size // (pages * units)
    return slot * units if slot < unit and _native.is_coding(unit, slot) else None


@contextlib.contextmanager
def encoded(
    layout: Layout, blocks: int, pages: list[rangewell.Buffers], timeout: float
) -> Iterator[tuple[list[rangewell.Buffers], bytes]]:
    """What to put, and what follows the ids in its attributes."""
    with _room(blocks * layout.block_bytes) as room:
        size = _native.encode(pages, _units(layout)[0], room, timeout)
        yield ([memoryview(room)[:size]], _MARK) if size >= LEAST_OBJECT_BYTES else (pages, b"")


def destination(layout: Layout, stored: int, pages: list[rangewell.Buffers]) -> rangewell.Buffers:
    """The `into` of a read from an object whose pages take `stored` bytes each."""
    unit, units = _units(layout)
    return pages if stored == layout.page_bytes else _native.Decoded(pages, unit, stored // units)


def _units(layout: Layout) -> tuple[int, int]:
    """The size and number of the equal parts in which a page is coded. This is part of the format."""
    unit = layout.page_bytes
    while unit > _native.MAX_CODED_PAGE_BYTES and unit % 4 == 0:
        unit //= 2
    return unit, layout.page_bytes // unit


@contextlib.contextmanager
def _room(size: int) -> Iterator[mmap.mmap]:
    """New memory costs more than coding does, so it is used again. Meanwhile the kernel may take it back."""
    room = None
    with contextlib.suppress(IndexError):
        room = _idle_rooms.pop()
    if room is None or len(room) < size:
        room = mmap.mmap(-1, 1 << size.bit_length(), flags=mmap.MAP_PRIVATE)
        _advise(room, mmap.MADV_HUGEPAGE)
    try:
        yield room
    finally:
        _advise(room, _MADV_FREE)
        _idle_rooms.append(room)


def _advise(room: mmap.mmap, advice: int) -> None:
    with contextlib.suppress(OSError):  # Not every kernel takes it.
        room.madvise(advice)
