"""How an object holds its pages: as they are, or in the lossless code of src/device/bf16_code.h.

The writer of each object chooses, and every reader takes both forms under the same key. A coded object has a
mark after the ids in its attributes, and its size tells how much room each page takes. A release that
does not know a mark takes the object for a miss, since its attributes are not whole ids.
"""

import rangewell
from rangewell import _native
from rangewell.kv.layout import Layout
from rangewell.kv.prompt import ID_BYTES

BY_DEFAULT = False

_MARK = b"bf16/1"  # Shorter than an id.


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


def encode(
    layout: Layout, pages: list[rangewell.Buffers], timeout: float
) -> tuple[list[rangewell.Buffers], bytes]:
    """What to put, and what follows the ids in its attributes."""
    is_bf16 = "bfloat16" in layout.dtype or "bf16" in layout.dtype
    slots = _native.encode(pages, _units(layout)[0], timeout) if is_bf16 else None
    return (pages, b"") if slots is None else ([slots], _MARK)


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
