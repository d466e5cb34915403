"""How an engine names its state, said so that a program without that engine can find a prompt. No I/O."""

import dataclasses
import functools
import hashlib
import json
import pickle
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from rangewell.kv.hybrid import Group
from rangewell.kv.layout import Layout
from rangewell.kv.prompt import Prompt


def _as_cbor(value: object) -> bytes:
    import cbor2

    return bytes(cbor2.dumps(value, canonical=True))


SERIALIZERS: dict[str, Callable[[object], bytes]] = {
    "sha256": functools.partial(pickle.dumps, protocol=5),
    "sha256_cbor": _as_cbor,
}


@dataclasses.dataclass(frozen=True)
class VllmHashes:
    """vLLM's hashes of a prompt of plain text. An engine registers them only if they equal its own."""

    algorithm: str  # One of SERIALIZERS.
    root: str  # In hexadecimal: the parent of a first block.
    block_tokens: int
    lookahead: int  # A block's hash also covers so many later tokens.
    tagged_salt: bool

    def of(self, tokens: Sequence[int], salt: str) -> Iterator[bytes]:
        serialize, size = SERIALIZERS[self.algorithm], self.block_tokens
        parent = bytes.fromhex(self.root)
        extra: object = ((("cache_salt", salt) if self.tagged_salt else salt),) if salt else None
        for stop in range(size, len(tokens) - self.lookahead + 1, size):
            if self.lookahead:
                extra = (extra, *tokens[stop : stop + self.lookahead])
            parent = hashlib.sha256(serialize((parent, tuple(tokens[stop - size : stop]), extra))).digest()
            yield parent
            extra = None


@dataclasses.dataclass(frozen=True)
class Naming:
    names: tuple[str, ...]  # Those under which the engine serves the model.
    engine: str  # With its release.
    groups: tuple[Group, ...]  # Of all its ranks.
    hashes: VllmHashes
    block_tokens: int
    always_computed: int  # So many of a prompt's last tokens are never loaded.

    @functools.cached_property
    def id(self) -> str:
        return hashlib.blake2b(self.encode(), digest_size=16).hexdigest()

    @property
    def identity(self) -> str:
        return self.groups[0].layout.model

    def prompt(self, tokens: Sequence[int], salt: str = "") -> Prompt:
        """What the engine would match, for a request with those tokens and that `cache_salt`."""
        hashes = list(self.hashes.of(tokens, salt))
        usable = max(len(tokens) - self.always_computed, 0)
        return prompt_of(hashes, self.hashes.block_tokens, self.block_tokens, usable, tenant=salt)

    def encode(self) -> bytes:
        return json.dumps(dataclasses.asdict(self)).encode()

    @classmethod
    def decode(cls, data: bytes) -> "Naming":
        """Raises ValueError for anything else, such as what a later release registers."""
        try:
            fields: dict[str, Any] = json.loads(data)
            groups = tuple(Group(**each | {"layout": Layout(**each["layout"])}) for each in fields["groups"])
            parts = {
                "names": tuple(fields["names"]),
                "groups": groups,
                "hashes": VllmHashes(**fields["hashes"]),
            }
            naming = cls(**fields | parts)
            naming.prompt([0], naming.identity)
            return naming
        except (ArithmeticError, LookupError, TypeError) as error:
            raise ValueError(f"that is no registration of a model: {error!r}") from None


def prompt_of(
    hashes: Sequence[bytes], hash_tokens: int, block_tokens: int, tokens: int, **salts: str
) -> Prompt:
    """A prompt's first `tokens`, from chained hashes that an engine has for each `hash_tokens`."""
    step = block_tokens // hash_tokens
    return Prompt.from_hashes(hashes[step - 1 : tokens // hash_tokens : step], block_tokens, **salts)
