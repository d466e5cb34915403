"""A plug-in for LMCache's second level of storage. docs/engines.md has the settings.

LMCache names each chunk of a prompt by itself, and a chunk is tens of megabytes, so each is simply an object.
It submits batches without waiting, and collects their outcomes when our file descriptor becomes readable.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import itertools
import os
import re
import time
import urllib.parse
from collections.abc import Callable, Sequence
from typing import Any

import torch
from lmcache.logging import init_logger
from opentelemetry import metrics

import rangewell
from rangewell.kv import erasure, settings
from rangewell.kv.link import Link, seconds_until
from rangewell.kv.metrics import BUCKETS, COUNTERS, HISTOGRAMS
from rangewell.kv.prompt import key_prefix
from rangewell.kv.throttle import ThrottledLog

_log = init_logger("lmcache.rangewell")

# A batch's time limit grows as if it moved this many bytes a second.
_SLOWEST_RATE = 100e6
# The client runs a read on one of its threads, so a batch is loaded as several reads at once. Each is
# large enough to be worth waking a thread for.
_MOST_READS = 8
_LEAST_READ_BYTES = 2 << 20

# What rangewell.vllm.lmcache puts after the model's name, and in a key that must stay out of the pool.
IDENTITY_MARK = "#rangewell-"
PRIVATE_MARK = "rangewell-private-"
_MARKED = re.compile(rf"[^@]*{IDENTITY_MARK}[0-9a-f]{{32}}@")  # A key is model@rank@group@hash[@salt].
_OF_BENCHMARK = "bench-model@"

Completion = tuple[int, bool, str, list[bool]]
"""The batch's number, whether it succeeded, why not, and each key's outcome."""


@dataclasses.dataclass(frozen=True)
class Settings(settings.Settings):
    threads: int = 4
    # Lets `lmcache bench l2` run, whose keys come from no engine. It is off because they name no weights. No
    # engine's keys are taken without a mark: see journal/bugs/settings-that-gave-wrong-tokens.md.
    unmarked_keys: bool = False


def _fp8_format() -> str:
    """What "fp8" means on this host's GPUs, which LMCache's keys don't say. AMD's MI300 has its own."""
    amd = torch.version.hip is not None and torch.cuda.is_available()
    return "e4m3fnuz" if amd and "gfx94" in torch.cuda.get_device_properties(0).gcnArchName else "e4m3fn"


def _folder_of(name: str) -> str:
    return name.partition("/")[0]


class RangewellConnector:
    """No method waits for the pool, and every batch completes exactly once, whatever fails."""

    def __init__(self, **given: Any) -> None:
        self._settings = Settings.parse(given, "adapter_params")
        # LMCache's keys have slashes, so one in the name would let two names share a key.
        name = urllib.parse.quote(self._settings.model_id, safe="")
        self._prefix = f"lmcache/{_fp8_format()}/{name}/"
        self._link = Link(self._settings, lambda pool: pool, _log)
        self._warnings = ThrottledLog(_log)
        # A request shows first as a lookup of its prompt's chunks. Those of its answer go by their folder.
        self._arrivals = erasure.Arrivals()
        self._numbers = itertools.count()
        self._completions: collections.deque[Completion] = collections.deque()
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        # Separate threads, so that no lookup waits behind a load, and no load behind a save.
        self._threads = {
            kind: concurrent.futures.ThreadPoolExecutor(self._settings.threads, f"rangewell-{kind}")
            for kind in ("match", "load", "save")
        }
        self._readers = concurrent.futures.ThreadPoolExecutor(
            _MOST_READS * self._settings.threads, "rangewell-read"
        )
        # LMCache counts hits itself, and only it knows how many tokens a chunk has.
        meter = metrics.get_meter("rangewell")
        self._observers = {
            name: meter.create_counter(f"lmcache_mp.rangewell_{name}", description=meaning).add
            for name, meaning in COUNTERS.items()
        } | {
            name: meter.create_histogram(
                f"lmcache_mp.rangewell_{name}",
                description=meaning,
                explicit_bucket_boundaries_advisory=BUCKETS,
            ).record
            for name, meaning in HISTOGRAMS.items()
        }

    def event_fd(self) -> int:
        return self._bell

    def submit_batch_exists(self, keys: list[str]) -> int:
        names = list(filter(erasure.is_erasable, map(self._name_of, keys)))
        self._arrivals.note([*names, *set(map(_folder_of, names))], time.time())
        return self._submit("match", self._exists, keys, [], self._settings.match_timeout)

    def submit_batch_get(self, keys: list[str], buffers: list[memoryview]) -> int:
        return self._submit("load", self._get, keys, buffers, self._settings.load_timeout)

    def submit_batch_set(self, keys: list[str], buffers: list[memoryview]) -> int:
        return self._submit("save", self._set, keys, buffers, self._settings.save_timeout)

    def submit_batch_delete(self, keys: list[str]) -> int:
        return self._submit("save", self._delete, keys, [], self._settings.save_timeout)

    def drain_completions(self) -> list[Completion]:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._bell)
        return [self._completions.popleft() for _ in range(len(self._completions))]

    def close(self) -> None:
        for threads in self._threads.values():
            threads.shutdown(cancel_futures=True)
        self._readers.shutdown()
        self._link.close()
        os.close(self._bell)

    def _submit(
        self,
        kind: str,
        work: Callable[..., list[bool]],
        keys: list[str],
        buffers: Sequence[memoryview],
        timeout: float,
    ) -> int:
        number, began = next(self._numbers), time.monotonic()

        def run() -> None:
            outcomes, error = [False] * len(keys), ""
            try:
                deadline = began + timeout + sum(buffer.nbytes for buffer in buffers) / _SLOWEST_RATE
                shared = [index for index, key in enumerate(keys) if self._is_shared(key)]
                names = [self._name_of(keys[index]) for index in shared]
                memory = [buffers[index] for index in shared] if buffers else []
                results = work(self._link.get(deadline), names, memory, deadline) if names else []
                done = dict(zip(shared, results, strict=True))
                # To LMCache, a chunk that we leave out is one that was saved and then evicted.
                outcomes = [done.get(index, kind == "save") for index in range(len(keys))]
            except Exception as failure:  # Whatever it was, LMCache can go on without us.
                self._warnings.warn(f"A {kind} in Rangewell failed", failure)
                error = str(failure) or type(failure).__name__
            # A lookup that finds only some keys has succeeded. A save is trusted only as a whole.
            succeeded = not error and (kind == "match" or all(outcomes))
            self._completions.append((number, succeeded, error, outcomes))
            os.eventfd_write(self._bell, 1)
            self._observers[f"{kind}_seconds"](time.monotonic() - began)
            if kind == "match":
                self._observers["lookups"](len(keys))
            elif not succeeded:
                self._observers[f"failed_{kind}s"](1)

        self._threads[kind].submit(run)
        return number

    def _name_of(self, key: str) -> str:
        salt = key.split("@", 4)[4:]
        return (key_prefix(*salt) if any(salt) else "") + self._prefix + key

    def _is_shared(self, key: str) -> bool:
        if PRIVATE_MARK in key:
            return False
        if not (_MARKED.match(key) or (self._settings.unmarked_keys and key.startswith(_OF_BENCHMARK))):
            raise ValueError(
                f"the key {key} names no weights or adapter, so sharing it could give wrong tokens. "
                "Install Rangewell beside vLLM, which then names them. SGLang has a back end of its own"
            )
        return True

    def _exists(self, pool: rangewell.Pool, keys: list[str], _: object, deadline: float) -> list[bool]:
        answers = pool.stat_each(keys, seconds_until(deadline), fail_fast=True)
        self._warn_of(answers, "A match in Rangewell failed")
        return [isinstance(answer, rangewell.ObjectInfo) for answer in answers]

    def _get(
        self, pool: rangewell.Pool, keys: list[str], buffers: list[memoryview], deadline: float
    ) -> list[bool]:
        # LMCache has just looked these up. A chunk of another size is another model's, so it misses.
        infos = pool.stat_each(keys, seconds_until(deadline), accept_expired=True, fail_fast=True)
        self._warn_of(infos, "A load in Rangewell failed")
        reads = {
            index: rangewell.ObjectRead(key, [(0, info.size)], buffer, info.version)
            for index, (key, info, buffer) in enumerate(zip(keys, infos, buffers, strict=True))
            if isinstance(info, rangewell.ObjectInfo) and info.size == buffer.nbytes
        }

        def read(indexes: list[int]) -> list[int]:
            """A read fails whole, so each half of a failed one is tried by itself."""
            try:
                chosen = [reads[index] for index in indexes]
                expired = not any(erasure.is_erasable(keys[index]) for index in indexes)
                pool.read_many(
                    chosen, accept_expired=expired, fail_fast=True, timeout=seconds_until(deadline)
                )
            except rangewell.Error as error:
                self._warnings.warn("A load in Rangewell failed", error)
                half = len(indexes) // 2
                return (
                    read(indexes[:half]) + read(indexes[half:])
                    if half and time.monotonic() < deadline
                    else []
                )
            return indexes

        count = min(
            sum(buffer.nbytes for buffer in buffers) // _LEAST_READ_BYTES or 1, _MOST_READS, len(reads)
        )
        started: list[concurrent.futures.Future[list[int]]] = []
        try:
            started.extend(self._readers.submit(read, list(reads)[first::count]) for first in range(count))
        finally:
            concurrent.futures.wait(started)  # LMCache reuses the buffers once the batch has completed.
        loaded = {index for each in started for index in each.result()}
        self._observers["loaded_bytes"](sum(buffers[index].nbytes for index in loaded))
        return [index in loaded for index in range(len(keys))]

    def _set(
        self, pool: rangewell.Pool, keys: list[str], buffers: list[memoryview], deadline: float
    ) -> list[bool]:
        outcomes: list[bool | Exception] = []
        chunks = zip(keys, buffers, strict=True)
        for folder, same in itertools.groupby(chunks, lambda chunk: _folder_of(chunk[0])):
            batch = list(same)
            arrived = self._arrivals.earliest((key for key, _ in batch), otherwise=folder)
            outcomes += pool.put_many(batch, seconds_until(deadline), _as_of=erasure.as_of(folder, arrived))
        self._warn_of(outcomes, "A save in Rangewell failed")
        _log.debug("Rangewell was given %s", keys)
        stored = (buffer for buffer, outcome in zip(buffers, outcomes, strict=True) if outcome is True)
        self._observers["saved_bytes"](sum(buffer.nbytes for buffer in stored))
        return [isinstance(outcome, bool) for outcome in outcomes]  # Keys name their content: either will do.

    def _delete(self, pool: rangewell.Pool, keys: list[str], _: object, deadline: float) -> list[bool]:
        return [pool.remove(key, seconds_until(deadline)) for key in keys]

    def _warn_of(self, outcomes: Sequence[object], subject: str) -> None:
        for outcome in outcomes:
            if isinstance(outcome, Exception) and not isinstance(outcome, rangewell.Miss):
                return self._warnings.warn(subject, outcome)
