"""Makes a small object large enough for a node's disks, since losing it would strand all that follow it.

An object is filled up with copies of its last block, under an id that no prompt has. So a reader needs to
know nothing of this.
"""

import dataclasses

import rangewell
from rangewell.kv.layout import Layout
from rangewell.kv.paged import PagedState
from rangewell.kv.prompt import ID_BYTES
from rangewell.kv.state import Pages, State, Tensors

# A disk takes no smaller object, nor one whose attributes are over an eighth of it. See docs/disks.md.
LEAST_OBJECT_BYTES = 4096
LEAST_BLOCK_BYTES = 16 * ID_BYTES


def padded(layout: Layout, state: State, start: int, stop: int) -> tuple[list[rangewell.Buffers], bytes]:
    """The memory of blocks [start, stop) with any filling, and the filling's ids."""
    more = -(-LEAST_OBJECT_BYTES // layout.block_bytes) - (stop - start)
    pages = state.buffers(layout, start, stop)
    if more <= 0 or layout.block_bytes < LEAST_BLOCK_BYTES:
        return pages, b""
    if isinstance(state, PagedState):
        ids = state.page_ids[start:stop]
        pages = dataclasses.replace(state, page_ids=ids + ids[-1:] * more).buffers(layout, 0, len(ids) + more)
    elif isinstance(state, Tensors | Pages):
        ends = state.buffers(layout, stop - 1, stop)
        pages = [each for layer, end in zip(pages, ends, strict=True) for each in (layer, *[end] * more)]
    else:  # Nothing says where its layers end.
        return pages, b""
    return pages, bytes(more * ID_BYTES)
