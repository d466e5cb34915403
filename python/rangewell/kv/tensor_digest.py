"""Digests tensors as a model is given them.

That is the one moment at which they are the same for every engine. Before it they may be in any files or
stores, and after it they are split among ranks and packed for kernels, at times where Python can't see them.
"""

import concurrent.futures
import weakref
from collections.abc import Iterable, Iterator

import torch
from blake3 import blake3  # Both engines depend on it, and it is several times as fast as SHA-256.

_PIECE_BYTES = 2 << 20
_THREADS = 16

NamedTensors = Iterable[tuple[str, torch.Tensor]]


class TensorDigest:
    """Of one model. The order of the tensors, and so how they were split into files, makes no difference."""

    def __init__(self) -> None:
        self._threads = concurrent.futures.ThreadPoolExecutor(_THREADS, "rangewell-digest")
        self._entries: list[tuple[str, str]] = []
        self._kept: list[tuple[str, str, torch.Tensor]] = []

    def passing(self, tensors: NamedTensors) -> Iterator[tuple[str, torch.Tensor]]:
        """A tensor may lie in a file that someone is writing, so it is read again once it has been taken."""
        seen = []
        for name, tensor in tensors:
            digest = self.add(name, tensor)
            yield name, tensor
            if digest:
                self._add_if_changed(name, digest, tensor)
                seen.append((name, digest, weakref.ref(tensor)))
        self._kept += [(name, digest, kept) for name, digest, weak in seen if (kept := weak()) is not None]

    def add(self, name: str, tensor: torch.Tensor) -> str:
        self._entries.append((name, self._digest_of(tensor)))
        return self._entries[-1][1]

    def finish(self) -> str:
        """Empty if there were no tensors, or if one could not be read."""
        while self._kept:  # Some models gather all of them before they copy any.
            self._add_if_changed(*self._kept.pop())
        self._threads.shutdown()
        if not self._entries or not all(digest for _, digest in self._entries):
            return ""
        return str(blake3(repr(sorted(self._entries, key=lambda entry: entry[0])).encode()).hexdigest())

    def _add_if_changed(self, name: str, digest: str, tensor: torch.Tensor) -> None:
        if (now := self._digest_of(tensor)) != digest:
            self._entries.append((name, now))

    def _digest_of(self, tensor: torch.Tensor) -> str:
        if not isinstance(tensor, torch.Tensor) or tensor.is_meta or hasattr(tensor, "__tensor_flatten__"):
            return ""
        data = tensor.data.cpu().contiguous().view(-1).view(torch.uint8).numpy()
        pieces = [data[at : at + _PIECE_BYTES] for at in range(0, len(data), _PIECE_BYTES)]
        digests = self._threads.map(_hash, pieces) if len(pieces) > 1 else map(_hash, pieces)
        return f"{tensor.dtype}{list(tensor.shape)}{_hash(b''.join(digests)).hex()}"


def _hash(data: bytes) -> bytes:
    return bytes(blake3(data).digest())
