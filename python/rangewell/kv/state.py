"""Where a prompt's attention state lies in the caller's memory."""

import dataclasses
import operator
from collections.abc import Callable, Sequence
from typing import Protocol

import rangewell
from rangewell.kv.layout import Layout


class State(Protocol):
    def buffers(self, layout: Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        """The memory of blocks [start, stop) of the prompt: layer 0's in order, then layer 1's, and so on."""
        ...


@dataclasses.dataclass(frozen=True)
class Tensors:
    """One contiguous array for each layer, which begins with the prompt's first token."""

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
        # An engine's table of pages is usually int32, in which an offset would wrap.
        pages = map(operator.index, self.page_ids[start:stop])
        return _in_each(self.layers, layout, [(page * size, size) for page in pages])


class Lent:
    """State that a save has borrowed. Once it is given back the engine may change it, so it can't be read."""

    def __init__(self, state: State, on_given_back: Callable[[], object] | None) -> None:
        self.borrowed = state
        self._on_given_back = on_given_back
        self.given_back = False

    def to_read(self) -> State:
        if self.given_back:
            raise rangewell.Unavailable("the pool refused state whose pages the engine has taken back since")
        return self.borrowed

    def give_back(self) -> None:
        """Does nothing unless someone is waiting for it, so that the state stays readable for a retry."""
        if self._on_given_back is not None and not self.given_back:
            self.given_back = True
            self._on_given_back()


def _in_each(
    layers: Sequence[rangewell.Buffers], layout: Layout, ranges: list[tuple[int, int]]
) -> list[rangewell.Buffers]:
    if len(layers) != layout.layers:
        raise ValueError(f"the layout has {layout.layers} layers, but {len(layers)} arrays were given")
    return [rangewell.Pieces(layer, ranges) for layer in layers]
