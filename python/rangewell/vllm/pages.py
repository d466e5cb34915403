"""A worker's pages as kv.State: in place where the pool can reach them, and otherwise through host memory."""

import torch

import rangewell
from rangewell import kv


def as_pages(caches: dict[str, torch.Tensor], page_count: int) -> dict[str, torch.Tensor]:
    """Views each layer as bytes with one row for each page, which a kernel may have split into several."""
    pages, seen = {}, set()
    for name, tensor in caches.items():
        if tensor.data_ptr() not in seen:  # Some models let several layers share their state.
            seen.add(tensor.data_ptr())
            pages[name] = tensor.view(torch.uint8).unflatten(0, (page_count, -1))
    return pages


class InPlace(kv.Pages):
    """Contiguous layers in host memory, which the pool reads and fills directly."""

    def finish_load(self, good_stop: int, stop: int) -> None:
        # What a failed read left behind may be NaNs, which spread even from positions that are masked.
        for layer in self.layers:
            for page in self.page_ids[good_stop:stop]:
                layer[page].zero_()


class Staged:
    """Layers on a device, or with gaps between their pages. Copies use a stream apart from the model's.

    Make it on the thread that runs the model, since each thread has a current stream of its own.
    """

    def __init__(self, layers: list[torch.Tensor], page_ids: list[int], *, loading: bool) -> None:
        self._layers = layers
        self._page_ids = page_ids
        self._loading = loading
        self._stream = torch.Stream(layers[0].device)
        if not layers[0].is_cpu:
            # Steps that the model has queued may not have run yet. Without this wait a save could copy pages
            # before they are written, and a load could be overwritten by the pages' previous owner.
            self._stream.wait_stream(torch.accelerator.current_stream(layers[0].device))
        self._arrivals: list[tuple[int, int, torch.Tensor]] = []

    def buffers(self, layout: kv.Layout, start: int, stop: int) -> list[rangewell.Buffers]:
        host = torch.empty((layout.layers, stop - start, *self._layers[0].shape[1:]), dtype=torch.uint8)
        if self._loading:
            self._arrivals.append((start, stop, host))
        else:
            with self._stream:
                index = self._index(start, stop)
                for layer, copy in zip(self._layers, host, strict=True):
                    copy.copy_(layer[index])
        return [host]

    def finish_load(self, good_stop: int, stop: int) -> None:
        with self._stream:
            for first, end, host in self._arrivals:
                if end <= good_stop:
                    index = self._index(first, end)
                    for layer, copy in zip(self._layers, host, strict=True):
                        layer[index] = copy.to(layer.device)
        self._stream.synchronize()

    def _index(self, start: int, stop: int) -> torch.Tensor:
        return torch.tensor(self._page_ids[start:stop], device=self._layers[0].device)


def state_of(layers: list[torch.Tensor], page_ids: list[int], *, loading: bool) -> InPlace | Staged:
    if all(layer.is_cpu and layer.is_contiguous() for layer in layers):
        return InPlace(layers, page_ids)
    return Staged(layers, page_ids, loading=loading)
