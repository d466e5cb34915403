"""Where a prompt's attention state lies in the caller's memory."""

import dataclasses
from collections.abc import Sequence
from typing import Protocol

import rangewell
from rangewell.kv.layout import Layout


class State(Protocol):
    def buffers(self, layout: Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        """The memory of blocks [start, stop) of the prompt: layer 0's in order, then layer 1's, and so on."""
        ...


@dataclasses.dataclass(frozen=True)
class Tensors:
    """One contiguous array in host memory for each layer, which begins with the prompt's first token."""

    layers: Sequence[rangewell.Buffers]

    def buffers(self, layout: Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        return _in_each(
            self.layers, layout, [(start * layout.page_bytes, (stop - start) * layout.page_bytes)]
        )


@dataclasses.dataclass(frozen=True)
class Pages:
    """One contiguous array of pages for each layer. The prompt's block i is in page `page_ids[i]` of each."""

    layers: Sequence[rangewell.Buffers]
    page_ids: Sequence[int]

    def buffers(self, layout: Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        if stop > len(self.page_ids):
            raise ValueError(f"{stop} blocks need {stop} page ids, but there are {len(self.page_ids)}")
        size = layout.page_bytes
        return _in_each(self.layers, layout, [(page * size, size) for page in self.page_ids[start:stop]])


def _in_each(
    layers: Sequence[rangewell.Buffers], layout: Layout, ranges: list[tuple[int, int]]
) -> list[rangewell.Buffers]:
    if len(layers) != layout.layers:
        raise ValueError(f"the layout has {layout.layers} layers, but {len(layers)} arrays were given")
    return [rangewell.Pieces(layer, ranges) for layer in layers]
