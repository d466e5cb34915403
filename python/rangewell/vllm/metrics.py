"""The connector's figures, on their way from the scheduler and the workers to vLLM's /metrics and its log."""

import collections
import threading
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

from rangewell.kv import metrics, reasons
from rangewell.kv.metrics import BUCKETS, HISTOGRAMS, IN_USE, MISSED_TOKENS, NO_IDENTITY

COUNTERS = metrics.COUNTERS | {
    "failed_pins": "Saves whose state could not be retained as their request asked."
}

_IN_USE_AS = "in_use "  # The identity follows.
_MISSED_FOR = "missed_tokens "  # The reason does.


class Stats(KVConnectorStats):
    """`data` has a list of observations for each counter and histogram."""

    data: dict[str, list[float]]

    def reset(self) -> None:
        self.data = {}

    def is_empty(self) -> bool:
        return not self.data

    def aggregate(self, other: KVConnectorStats) -> "Stats":
        for name, values in other.data.items():
            self.data.setdefault(name, []).extend(values)
        return self

    def reduce(self) -> dict[str, int | float]:
        totals = {name: sum(self.data[name]) for name in COUNTERS if name in self.data}
        longest = {f"max_{name}": round(max(self.data[name]), 4) for name in HISTOGRAMS if name in self.data}
        return totals | longest


class Recorder:
    """Collects observations from any thread, until vLLM takes them with its next step."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._data: dict[str, list[float]] = collections.defaultdict(list)
        self._in_use: bool | None = None

    def record_use(self, identity: str, in_use: bool) -> None:
        if in_use != self._in_use:
            self._in_use = in_use
            self.record(**{_IN_USE_AS + identity: int(in_use)})

    def record_miss(self, reason: str, tokens: int) -> None:
        self.record(**{_MISSED_FOR + reason: tokens})

    def record(self, **observations: float) -> None:
        with self._lock:
            for name, value in observations.items():
                self._data[name].append(value)

    def take(self) -> Stats | None:
        with self._lock:
            data = dict(self._data)
            self._data.clear()
        return Stats(data) if data else None


class Exporter(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._metrics = {}
        for name, meaning in COUNTERS.items():
            self._metrics[name] = self._counter_cls(
                name=f"vllm:rangewell_{name}", documentation=meaning, labelnames=self._labelnames
            )
        for name, meaning in HISTOGRAMS.items():
            self._metrics[name] = self._histogram_cls(
                name=f"vllm:rangewell_{name}",
                documentation=meaning,
                labelnames=self._labelnames,
                buckets=BUCKETS,
            )
        self._missed = self._counter_cls(
            name="vllm:rangewell_missed_tokens",
            documentation=MISSED_TOKENS,
            labelnames=[*self._labelnames, "reason"],
        )
        for labels in self.per_engine_labelvalues.values():
            for metric in self._metrics.values():
                metric.labels(*labels)  # Shows a zero until something happens.
            for reason in reasons.ALL:
                self._missed.labels(*labels, reason)
        self._in_use = self._gauge_cls(
            name="vllm:rangewell_in_use",
            documentation=IN_USE,
            labelnames=[*self._labelnames, "identity"],
            multiprocess_mode="mostrecent",
        )

    def show_unused(self) -> None:
        for labels in self.per_engine_labelvalues.values():
            self._in_use.labels(*labels, NO_IDENTITY).set(0)

    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        for name, values in transfer_stats_data.items():
            labels = self.per_engine_labelvalues[engine_idx]
            if name.startswith(_IN_USE_AS):
                self._in_use.labels(*labels, name.removeprefix(_IN_USE_AS)).set(values[-1])
                continue
            if name.startswith(_MISSED_FOR):
                self._missed.labels(*labels, name.removeprefix(_MISSED_FOR)).inc(sum(values))
                continue
            metric = self._metrics[name].labels(*labels)
            for value in values:
                (metric.inc if name in COUNTERS else metric.observe)(value)
