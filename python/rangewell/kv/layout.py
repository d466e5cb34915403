"""What the bytes of attention state mean, and where each block lies in an object."""

import dataclasses
import functools
import hashlib
import json
import operator

from rangewell.kv.prompt import SHARED_KEYS

# Part of every key. Raise it when objects or their attributes change shape, so that old ones never match.
_FORMAT = 1


@dataclasses.dataclass(frozen=True)
class Layout:
    """Two engines share state only if every field here is equal.

    An object holds a run of blocks: all of them for layer 0, then all of them for layer 1, and so on. A
    block's bytes are opaque, so an engine may pack keys, values and heads inside it as it likes.
    """

    model: str  # Names the weights: change it when they change.
    dtype: str
    layers: int
    bytes_per_token: int  # In one layer, keys and values together.
    block_tokens: int
    rank: int = 0  # Which share of the heads, in tensor parallelism.
    ranks: int = 1
    packing: str = ""  # Names the order of the bytes inside a block.

    def __post_init__(self) -> None:
        for name in ("layers", "bytes_per_token", "block_tokens", "rank", "ranks"):
            object.__setattr__(self, name, operator.index(getattr(self, name)))  # NumPy's integers wrap.
        for name in ("layers", "bytes_per_token", "block_tokens", "ranks"):
            if getattr(self, name) < 1:
                raise ValueError(f"{name} must be at least 1, not {getattr(self, name)}")
        if not 0 <= self.rank < self.ranks:
            raise ValueError(f"rank {self.rank} is not one of {self.ranks} ranks: set both rank and ranks")

    @property
    def page_bytes(self) -> int:
        """One block in one layer."""
        return self.bytes_per_token * self.block_tokens

    @property
    def block_bytes(self) -> int:
        """One block in all layers."""
        return self.page_bytes * self.layers

    def key(self, block_id: bytes, prefix: str = SHARED_KEYS) -> str:
        """The key of the object that begins with this block. `prefix` is its prompt's `key_prefix`."""
        return f"{prefix}{self._fingerprint}/{block_id.hex()}"

    @functools.cached_property
    def _fingerprint(self) -> str:
        fields = json.dumps([_FORMAT, *dataclasses.astuple(self)])
        return hashlib.blake2b(fields.encode(), digest_size=16).hexdigest()
