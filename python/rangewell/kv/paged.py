"""An engine's paged memory for attention state, in the host or on a GPU. See docs/gpu.md."""

import dataclasses
from collections.abc import Sequence

import rangewell
from rangewell import _device, _native
from rangewell.kv.layout import Layout


class PagedMemory:
    """One tensor for each layer, whose first dimension is the page. Make it once, when the engine starts.

    The tensors may have any type and gaps anywhere. Pages in host memory are read and written in place, and
    those on a GPU through pinned memory that the whole process shares.
    """

    def __init__(
        self, layers: Sequence[rangewell.Buffers], *, pipeline: _native.Pipeline | None = None
    ) -> None:
        """Tests give a `pipeline` of their own, which even pages in host memory then go through."""
        self._table = _native.PageTable(list(layers))
        self._first_layer = layers[0]
        device = self._table.device
        if pipeline is not None and pipeline.device != device:
            raise ValueError(f"the pipeline is for device {pipeline.device}, but the layers are on {device}")
        self._pipeline = pipeline or (None if device == _device.HOST else _device.pipeline_of(device))

    @property
    def page_bytes(self) -> int:
        """One page of one layer."""
        return self._table.page_bytes

    @property
    def packing(self) -> str:
        """The order in memory of a page's dimensions, which is how they are stored. Put it in the Layout."""
        return self._table.packing

    def counters(self) -> dict[str, int]:
        """The GPU pipeline's pinned bytes, copied bytes and refused registrations. Empty in host memory."""
        return self._pipeline.counters() if self._pipeline else {}

    def pages(self, page_ids: Sequence[int]) -> "PagedState":
        """The state of a prompt whose block i is in page `page_ids[i]`, for one load or save.

        Call this on the thread that runs the model. No copy begins before the work that is now queued on
        its stream has run, so a save holds what that work writes, and a load is not overwritten by it.
        """
        stream = _device.current_stream(self._first_layer, self._table.device)
        fence = self._pipeline.fence(stream) if self._pipeline else None
        return PagedState(self._table, list(page_ids), fence)


@dataclasses.dataclass(frozen=True)
class PagedState:
    table: _native.PageTable
    page_ids: list[int]
    fence: _native.Fence | None

    def buffers(self, layout: Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        if (layout.layers, layout.page_bytes) != (self.table.layers, self.table.page_bytes):
            raise ValueError(
                f"the layout has {layout.layers} layers with pages of {layout.page_bytes} bytes, "
                f"but the memory has {self.table.layers} with pages of {self.table.page_bytes}"
            )
        if stop > len(self.page_ids):
            raise ValueError(f"{stop} blocks need {stop} page ids, but there are {len(self.page_ids)}")
        return [_native.PageList(self.table, self.page_ids[start:stop], self.fence)]

    def scrub(self, start: int, stop: int) -> None:
        """Removes what a failed load may have left in blocks [start, stop).

        Unverified bytes may be NaNs, which spread even from positions that are masked. Only a read in place
        leaves any: a pipeline verifies each chunk before it copies it.
        """
        if self.fence is None:
            _native.PageList(self.table, self.page_ids[start:stop], None).zero()
