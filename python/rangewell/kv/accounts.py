"""What the pool gave a request, and why no more: one line in the engine's log, and counts by reason."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import logging
import threading
from collections.abc import Callable, Sequence

import rangewell
from rangewell.kv.tree import Piece

# Only a holder knows an object's tier, so that is asked beside the load, of its largest objects alone.
_OBJECTS_ASKED = 4
_MAX_WAITING = 64
_NODES_SHOWN = 6


@dataclasses.dataclass
class Account:
    """Counts are of tokens."""

    request: str
    prompt: int
    own: int = 0  # In the engine's own cache.
    matched: int = 0
    loaded: int = 0
    missed: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)  # By reason.
    missing_key: str = ""
    match_seconds: float = 0.0
    load_seconds: float = 0.0
    pieces: Sequence[Piece] = ()  # Those that it loads from.
    tier: concurrent.futures.Future[str] | None = None

    def miss(self, reason: str, tokens: int) -> None:
        if tokens > 0:
            self.missed[reason] += tokens

    def line(self) -> str:
        nodes = list(dict.fromkeys(holder for piece in self.pieces for holder in piece.holders))
        fields = {
            # A client may choose it, and must not be able to forge a line or a field.
            "request": self.request.encode("unicode_escape").decode().replace(" ", r"\x20"),
            "prompt": self.prompt,
            "own": self.own,
            "matched": self.matched,
            "loaded": self.loaded,
            "missed": self.missed.total(),
            "reason": ",".join(self.missed),
            "key": self.missing_key,
            "nodes": ",".join(nodes[:_NODES_SHOWN] + ["..."] * (len(nodes) > _NODES_SHOWN)),
            "tier": self.tier.result() if self.tier else "unknown" if self.pieces else "",
            "match_ms": f"{self.match_seconds * 1000:.1f}",
            "load_ms": f"{self.load_seconds * 1000:.1f}",
        }
        return "Rangewell " + " ".join(
            f"{name}={'-' if each == '' else each}" for name, each in fields.items()
        )


class Accounts:
    """Thread-safe, and no method waits for the pool."""

    def __init__(
        self,
        pool: Callable[[], rangewell.Pool],
        count: Callable[[str, int], None],
        timeout: float,
        log: logging.Logger,
    ) -> None:
        """`count(reason, tokens)` adds to the engine's metrics."""
        self._pool = pool
        self._count = count
        self._timeout = timeout
        self._log = log
        self._threads = concurrent.futures.ThreadPoolExecutor(2, "rangewell-tiers")
        self._room = threading.Semaphore(_MAX_WAITING)

    def loading(self, account: Account, pieces: Sequence[Piece]) -> None:
        account.pieces = sorted(pieces, key=lambda piece: piece.start - piece.stop)
        if pieces and self._log.isEnabledFor(logging.INFO) and self._room.acquire(blocking=False):
            account.tier = self._threads.submit(self._tier_of, account.pieces[:_OBJECTS_ASKED])

    def settle(self, account: Account) -> None:
        for reason, tokens in account.missed.items():
            self._count(reason, tokens)
        if account.tier is None:
            self._log.info("%s", account.line())
        else:
            account.tier.add_done_callback(lambda _: self._log.info("%s", account.line()))

    def close(self) -> None:
        self._threads.shutdown(wait=False)

    def _tier_of(self, pieces: Sequence[Piece]) -> str:
        """A load takes each object from memory, if any holder has it there."""
        tiers = set()
        with contextlib.suppress(rangewell.Error, ValueError):
            for each in self._pool().explain_many([piece.key for piece in pieces], timeout=self._timeout):
                held = set() if isinstance(each, Exception) else set(each.tiers.values())
                tiers |= held & {"memory"} or held & {"disk"}
        self._room.release()
        return ",".join(sorted(tiers, reverse=True)) or "unknown"
