"""A worker's tensors in the shape that kv.PagedMemory takes."""

import torch

Pages = dict[str, torch.Tensor]  # By layer.


def as_pages(caches: dict[str, torch.Tensor], page_count: int) -> Pages:
    """Views each layer as bytes with one row for each page, which a kernel may have split into several."""
    pages, seen = {}, set()
    for name, tensor in caches.items():
        if tensor.data_ptr() not in seen:  # Some models let several layers share their state.
            seen.add(tensor.data_ptr())
            pages[name] = tensor.view(torch.uint8).unflatten(0, (page_count, -1))
    return pages


def by_shape(pages: Pages) -> list[Pages]:
    """Layers with one table may have pages of several shapes, as sparse attention's indexers do."""
    alike: dict[torch.Size, Pages] = {}
    for name, tensor in pages.items():
        alike.setdefault(tensor.shape, {})[name] = tensor
    return list(alike.values())
