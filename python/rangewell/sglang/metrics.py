"""The back end's figures in SGLang's /metrics, which gathers those of all its processes."""

from collections.abc import Callable
from typing import Any

from sglang.srt.observability.metrics_collector import StorageMetrics

from rangewell.kv import reasons
from rangewell.kv.metrics import BUCKETS, COUNTERS, HISTOGRAMS, IN_USE, MISSED_TOKENS


class Metrics:
    def __init__(self, config: Any, identity: str) -> None:
        """`config` is SGLang's HiCacheStorageConfig."""
        self._enabled = config.enable_storage_metrics
        self._transfers = StorageMetrics()
        self._observers: dict[str, Callable[[float], None]] = {}
        if not self._enabled:
            return
        # Imported late, as SGLang does: it must first have chosen the folder through which processes report.
        from prometheus_client import Counter, Gauge, Histogram

        labels = {"tp_rank": config.tp_rank, "dp_rank": config.dp_rank}
        named = {**labels, "identity": identity}
        gauge = Gauge("sglang:rangewell_in_use", IN_USE, named, registry=None, multiprocess_mode="mostrecent")
        self._observers["in_use"] = gauge.labels(**named).set
        for name, meaning in COUNTERS.items():
            counter = Counter(f"sglang:rangewell_{name}", meaning, labels, registry=None)
            self._observers[name] = counter.labels(**labels).inc
        missed = Counter("sglang:rangewell_missed_tokens", MISSED_TOKENS, [*labels, "reason"], registry=None)
        for reason in reasons.ALL:
            self._observers[f"missed {reason}"] = missed.labels(**labels, reason=reason).inc
        for name, meaning in HISTOGRAMS.items():
            histogram = Histogram(f"sglang:rangewell_{name}", meaning, labels, registry=None, buckets=BUCKETS)
            self._observers[name] = histogram.labels(**labels).observe

    def record(self, **observations: float) -> None:
        for name, value in observations.items() if self._enabled else ():
            self._observers[name](value)

    def record_miss(self, reason: str, tokens: int) -> None:
        self.record(**{f"missed {reason}": tokens})

    def record_load(self, pages: int, size: int, seconds: float, failed: bool) -> None:
        self.record(loaded_bytes=size, load_seconds=seconds, failed_loads=failed)
        if self._enabled and pages:
            self._transfers.prefetch_pgs.append(pages)
            self._transfers.prefetch_bandwidth.append(size / 2**30 / seconds)

    def record_save(self, pages: int, size: int, seconds: float, failed: bool) -> None:
        self.record(saved_bytes=size, save_seconds=seconds, failed_saves=failed)
        if self._enabled and pages:
            self._transfers.backup_pgs.append(pages)
            self._transfers.backup_bandwidth.append(size / 2**30 / seconds)

    def take_transfers(self) -> StorageMetrics:
        """For the histograms that SGLang keeps of any back end."""
        taken, self._transfers = self._transfers, StorageMetrics()
        return taken
