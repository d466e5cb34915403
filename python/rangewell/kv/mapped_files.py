"""A tensor may lie in a mapped file. A write to that then changes it, and may leave no trace."""

import bisect
import pathlib
from collections.abc import Iterable

import torch
from torch.utils import _pytree


def in_files(tensors: Iterable[torch.Tensor]) -> list[torch.Tensor]:
    edges: list[int] = []
    for line in pathlib.Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _, _, inode, *_ = line.split()
        # The engine itself writes to memory that it shares, such as a GPU driver's.
        if int(inode) and rights != b"rw-s":
            edges += (int(edge, 16) for edge in span.split(b"-"))
    dense = (each for each in tensors if each.is_cpu and each.layout == torch.strided)
    return [each for each in dense if bisect.bisect(edges, each.data_ptr()) % 2]


def copy_out_of_files(model: torch.nn.Module) -> None:
    """Gives memory of their own to its parameters, buffers and other tensors that need it."""
    leaves = _pytree.tree_leaves([vars(module) for module in model.modules()])
    tensors = {id(leaf): leaf for leaf in leaves if isinstance(leaf, torch.Tensor)}
    for tensor in in_files(tensors.values()):
        tensor.data = tensor.data.clone()
