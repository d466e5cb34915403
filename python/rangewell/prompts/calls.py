"""What each call does in the pool. They all block, and raise rangewell.Error for trouble there."""

import collections
import functools
import logging
from collections.abc import Iterator
from typing import Any

import rangewell
from rangewell import kv
from rangewell.kv import reasons
from rangewell.kv.directory import Directory
from rangewell.kv.hybrid import alignment_of, chief_of
from rangewell.kv.naming import Naming
from rangewell.kv.tree import host_of
from rangewell.prompts.bodies import Body

_log = logging.getLogger("rangewell.prompts")

Answer = dict[str, Any]

_ERASE_TIMEOUT = 120.0
_MODELS_AGE, _MODELS_AGE_IF_UNKNOWN = 5.0, 0.1
_MAX_CACHES = 16


class UnknownModel(LookupError):
    pass


class Calls:
    """With one caller's rights. Thread-safe."""

    def __init__(self, pool: rangewell.Pool, timeout: float) -> None:
        """`timeout` is for a match."""
        self.pool = pool
        self._timeout = timeout
        self._directory = Directory(pool, timeout)
        # A cache remembers chains, and so finds a long chat in one round trip.
        self._cache = functools.lru_cache(_MAX_CACHES)(lambda groups: kv.HybridCache(pool, groups))

    def models(self, _: Body) -> Answer:
        return {
            "object": "list",
            "data": [
                {
                    "id": name,
                    "object": "model",
                    "variant": naming.id,
                    "engine": naming.engine,
                    "identity": naming.identity,
                    "block_tokens": alignment_of(naming.groups),
                }
                for naming in self._directory.namings(_MODELS_AGE_IF_UNKNOWN)
                for name in naming.names
            ],
        }

    def match(self, body: Body) -> Answer:
        naming, hit = max(self._hits(body), key=lambda found: found[1].tokens)
        return {
            "tokens": hit.tokens,
            "hosts": self._hosts(chief_of(naming.groups), hit) if hit.tokens else {},
        }

    def pin(self, body: Body) -> Answer:
        hits = self._hits(body)
        for naming, hit in hits:
            self._cache(naming.groups).pin(hit, body.seconds)
        seconds = min([body.seconds, *self._ttls([piece.key for _, hit in hits for piece in hit.pieces])])
        return {"tokens": max(hit.tokens for _, hit in hits), "seconds": seconds}

    def prefetch(self, body: Body) -> Answer:
        hits = self._hits(body)
        for naming, hit in hits:
            self._cache(naming.groups).prefetch(hit)
        return {"tokens": max(hit.tokens for _, hit in hits)}

    def erase(self, body: Body) -> Answer:
        prefix = kv.key_prefix(body.cache_salt)
        objects = self.pool.clear(prefix=prefix, timeout=_ERASE_TIMEOUT)
        _log.info("Erased %d objects under %s", objects, prefix)
        return {"objects": objects}

    def _hits(self, body: Body) -> list[tuple[Naming, kv.Hit]]:
        """One for each variant of the model, as when engines of two releases serve it."""
        hits = []
        for naming in self._variants(body.model):
            prompt = naming.prompt(body.token_ids, body.cache_salt)
            hit = self._cache(naming.groups).match(prompt, timeout=self._timeout)
            if hit.reason == reasons.DENIED:
                raise rangewell.Denied("the token does not allow reading in this namespace")
            if hit.reason == reasons.TIMEOUT:
                raise rangewell.Unavailable("the pool could not say how much of the prompt it holds")
            hits.append((naming, hit))
        return hits

    def _ttls(self, keys: list[str]) -> Iterator[float]:
        """What is left to those that expire. No pin outlasts that."""
        for place in self.pool.explain_many(keys, timeout=self._timeout):
            if isinstance(place, Exception):
                raise place
            if not place.present:
                yield 0
            elif place.ttl is not None:
                yield place.ttl

    def _variants(self, model: str) -> list[Naming]:
        for age in (_MODELS_AGE, _MODELS_AGE_IF_UNKNOWN):
            namings = self._directory.namings(age)
            if found := [each for each in namings if model in (*each.names, each.id)]:
                return found
        known = sorted({name for each in namings for name in each.names})
        raise UnknownModel(f"no engine has registered {model!r:.200} in this namespace, which has {known}")

    def _hosts(self, group: kv.Group, hit: kv.Hit) -> dict[str, dict[str, int]]:
        """Each token counts once for a host, in the better tier, however many of its nodes have it."""
        pieces, needed = hit.matches[group.layout].pieces, group.blocks_needed(hit.tokens)
        hosts: dict[str, dict[str, int]] = collections.defaultdict(lambda: {"memory": 0, "disk": 0})
        places = self.pool.explain_many([piece.key for piece in pieces], timeout=self._timeout)
        for piece, place in zip(pieces, places, strict=True):
            if isinstance(place, rangewell.Denied):  # The match may have come from the client's cache.
                raise place
            blocks = min(piece.stop, needed.stop) - max(piece.start, needed.start)
            if blocks > 0 and not isinstance(place, Exception):
                best = {host_of(node): tier for node, tier in place.tiers.items() if tier == "disk"}
                best |= {host_of(node): tier for node, tier in place.tiers.items() if tier == "memory"}
                for host, tier in best.items():
                    hosts[host][tier] += blocks * group.block_tokens
        return dict(hosts)
