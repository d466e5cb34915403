"""Whether a prefix is worth loading, and how long to wait for it. No I/O."""

import collections
import statistics
import time
from collections.abc import Callable

_SAMPLES = 32
# Loads that are declined give no samples, so old ones must expire, or one slow spell would end all loading.
_FORGET_LOADS_AFTER = 30.0
# Fewer loads than this say little, since the first ones also wait for connections to be made.
_LEAST_LOADS = 4
# A prefill has a fixed cost too, so one that is this many times shorter than a prefix overrates it.
_FAR_SHORTER = 16


class LoadPolicy:
    """Learns from the engine's own loads and prefills what each costs. For one thread."""

    def __init__(
        self,
        bytes_per_token: int,
        base_timeout: float = 2.0,
        *,
        min_rate: float = 100e6,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """`bytes_per_token` counts all layers. `min_rate` is the slowest load to wait for, in bytes a second,
        until the cost of computing is known."""
        self._base_timeout = base_timeout
        self._slowest_per_token = bytes_per_token / min_rate
        self._clock = clock
        self._loads: collections.deque[tuple[int, float, float]] = collections.deque(maxlen=_SAMPLES)
        # By the number of bits in their lengths, so that many short prefills displace no long one.
        self._computes: dict[int, collections.deque[tuple[int, float]]] = {}

    def record_load(self, tokens: int, seconds: float) -> None:
        if tokens > 0:
            self._loads.append((tokens, seconds, self._clock()))

    def record_compute(self, tokens: int, seconds: float) -> None:
        """A step of the model that computed `tokens` of prompts. Leave out steps that only decoded."""
        if tokens > 0:
            alike = self._computes.setdefault(tokens.bit_length(), collections.deque(maxlen=_SAMPLES))
            alike.append((tokens, seconds))

    def worth_loading(self, tokens: int) -> bool:
        """False only if recent loads and prefills show that computing so many tokens is quicker."""
        since = self._clock() - _FORGET_LOADS_AFTER
        loads = [(count, seconds) for count, seconds, when in self._loads if when > since]
        if len(loads) < _LEAST_LOADS or not self._computes:
            return True
        fixed, per_token = _fit(loads)
        return fixed + tokens * per_token < self._compute_seconds(tokens)

    def timeout(self, tokens: int) -> float:
        """The base, and beyond it as long as computing would take: by then the load has lost."""
        rest = tokens * self._slowest_per_token
        if self._computes:
            computing = self._compute_seconds(tokens)
            rest = computing if _FAR_SHORTER << max(self._computes) > tokens else min(computing, rest)
        return self._base_timeout + rest

    def _compute_seconds(self, tokens: int) -> float:
        """Judges by the shortest prefills that are about as long or longer, or else by the longest."""
        bits = min((b for b in self._computes if b >= tokens.bit_length()), default=max(self._computes))
        prefills = self._computes[bits]
        return tokens * sum(seconds for _, seconds in prefills) / sum(n for n, _ in prefills)


def _fit(samples: list[tuple[int, float]]) -> tuple[float, float]:
    """The fixed seconds of a load, and the seconds for each token. Medians keep a few stalls from counting.

    Loads that all have about one length can't tell the two apart. All the time then counts as fixed, so that
    a longer prefix is still tried.
    """
    ordered = sorted(samples)
    half = len(ordered) // 2
    (short, short_seconds), (long, long_seconds) = (
        map(statistics.median, zip(*part, strict=True)) for part in (ordered[:half], ordered[half:])
    )
    per_token = max(0.0, (long_seconds - short_seconds) / (long - short)) if long >= 2 * short else 0.0
    return max(0.0, statistics.median(seconds - n * per_token for n, seconds in samples)), per_token
