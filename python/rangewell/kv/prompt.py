"""A prompt as a chain of block ids."""

from __future__ import annotations

import dataclasses
import hashlib
import json
import struct
from collections.abc import Iterable, Sequence

ID_BYTES = 16


@dataclasses.dataclass(frozen=True)
class Prompt:
    """One id for each whole block. An id covers its block, all before it, the adapter and the tenant."""

    ids: tuple[bytes, ...]
    block_tokens: int

    @classmethod
    def from_tokens(
        cls, tokens: Sequence[int], block_tokens: int, *, adapter: str = "", tenant: str = ""
    ) -> Prompt:
        """Tokens after the last whole block are left out."""
        starts = range(0, len(tokens) - block_tokens + 1, block_tokens)
        blocks = (struct.pack(f"<{block_tokens}q", *tokens[at : at + block_tokens]) for at in starts)
        return cls(_chain(["tokens", adapter, tenant], blocks), block_tokens)

    @classmethod
    def from_hashes(
        cls, hashes: Iterable[bytes | int], block_tokens: int, *, adapter: str = "", tenant: str = ""
    ) -> Prompt:
        """From an engine's own hashes, one a block from the first on. They need not be chained."""
        blocks = (b"b" + each if isinstance(each, bytes) else b"i%d" % each for each in hashes)
        return cls(_chain(["hashes", adapter, tenant], blocks), block_tokens)

    @property
    def tokens(self) -> int:
        return len(self.ids) * self.block_tokens


def _chain(salt: list[str], blocks: Iterable[bytes]) -> tuple[bytes, ...]:
    link = hashlib.blake2b(json.dumps(salt).encode(), digest_size=ID_BYTES, person=b"salt").digest()
    ids = []
    for block in blocks:
        link = hashlib.blake2b(link + block, digest_size=ID_BYTES).digest()
        ids.append(link)
    return tuple(ids)
