"""A prompt as a chain of block ids."""

from __future__ import annotations

import dataclasses
import hashlib
import json
import struct
from collections.abc import Iterable, Sequence

ID_BYTES = 16
SHARED_KEYS = "kv/"
TENANT_KEYS = "salt-"


def key_prefix(tenant: str) -> str:
    """What the keys of all that tenant's state begin with, whatever the model. In vLLM it is a `cache_salt`.

    So `pool.clear(prefix=key_prefix(tenant))` erases that state, and no other.
    """
    if not isinstance(tenant, str) or not tenant:
        raise ValueError(f"a tenant, or cache_salt, is a string that is not empty, unlike {tenant!r}")
    return f"{TENANT_KEYS}{hashlib.sha256(tenant.encode(errors='surrogatepass')).hexdigest()[:32]}/"


@dataclasses.dataclass(frozen=True)
class Prompt:
    """One id for each whole block. An id covers its block, all before it, the adapter and the tenant."""

    ids: tuple[bytes, ...]
    block_tokens: int
    key_prefix: str = SHARED_KEYS

    @classmethod
    def from_tokens(
        cls, tokens: Sequence[int], block_tokens: int, *, adapter: str = "", tenant: str = ""
    ) -> Prompt:
        """Tokens after the last whole block are left out."""
        starts = range(0, len(tokens) - block_tokens + 1, block_tokens)
        blocks = (struct.pack(f"<{block_tokens}q", *tokens[at : at + block_tokens]) for at in starts)
        return cls._chain("tokens", blocks, block_tokens, adapter, tenant)

    @classmethod
    def from_hashes(
        cls, hashes: Iterable[bytes | int], block_tokens: int, *, adapter: str = "", tenant: str = ""
    ) -> Prompt:
        """From an engine's own hashes, one a block from the first on. They need not be chained."""
        blocks = (b"b" + each if isinstance(each, bytes) else b"i%d" % each for each in hashes)
        return cls._chain("hashes", blocks, block_tokens, adapter, tenant)

    @property
    def tokens(self) -> int:
        return len(self.ids) * self.block_tokens

    @classmethod
    def _chain(cls, kind: str, blocks: Iterable[bytes], size: int, adapter: str, tenant: str) -> Prompt:
        salt = json.dumps([kind, adapter, tenant]).encode()
        link = hashlib.blake2b(salt, digest_size=ID_BYTES, person=b"salt").digest()
        ids = []
        for block in blocks:
            link = hashlib.blake2b(link + block, digest_size=ID_BYTES).digest()
            ids.append(link)
        return cls(tuple(ids), size, key_prefix(tenant) if tenant else SHARED_KEYS)
