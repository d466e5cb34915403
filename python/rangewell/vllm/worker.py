"""The half that lives in each of vLLM's workers: it moves pages on threads, while the model goes on."""

import concurrent.futures
import functools
import multiprocessing
import os
import queue
import time
import weakref
from collections.abc import Sequence

from vllm.logger import init_logger
from vllm.platforms import current_platform

from rangewell import kv
from rangewell.kv import reasons
from rangewell.kv.link import Link, seconds_until
from rangewell.kv.throttle import ThrottledLog
from rangewell.kv.weights import Weights
from rangewell.vllm.adapters import WatchedAdapters
from rangewell.vllm.messages import Load, Part, Reports, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")

_LOAD_FAILED = "Rangewell could not load a prefix, so it will be computed"
_SAVE_FAILED = "Rangewell did not save a request"


class WorkerSide:
    """Every load and save that is started is reported once as ended, whatever fails: vLLM waits for that."""

    def __init__(
        self,
        settings: Settings,
        rank: int,
        parts: dict[Part, kv.PagedMemory],
        weights: Weights,
        recorder: Recorder,
    ) -> None:
        self.groups = tuple(part.group for part in parts)
        self.adapters = WatchedAdapters()
        self._parts = parts
        self._settings = settings
        self._rank = rank
        self._weights = weights
        self._recorder = recorder
        self._link = Link(
            settings, lambda pool: kv.HybridCache(pool, self.groups, code_bf16=settings.code_bf16), _log
        )
        self._warnings = ThrottledLog(_log)
        # Separate threads, so that no load waits behind a save.
        self._loaders = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-load", _unbind)
        self._savers = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-save", _unbind)
        self._ended_loads: queue.SimpleQueue[tuple[Load, int, str]] = queue.SimpleQueue()
        self._short_loads: list[tuple[str, int, str]] = []
        self._copied_saves: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._ended_saves: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._last_saves: weakref.WeakValueDictionary[str, concurrent.futures.Future[None]]
        self._last_saves = weakref.WeakValueDictionary()  # By request.

    def start_load(self, load: Load) -> None:
        if not self._parts:  # A stage of a pipeline may keep no state.
            return self._end_load(load, load.hit.tokens)
        with self._warnings.guard(_LOAD_FAILED):
            self.adapters.read_again(load.adapter)
            if self._is_right(load):
                self._loaders.submit(self._load, load, self._states(load.page_ids), time.monotonic())
                return
        self._end_load(load, load.start)

    def start_save(self, save: Save) -> None:
        # A save that has begun may go on when the weights change, since its pages were computed before.
        if self._is_right(save) and self._rank in save.ranks:
            with self._warnings.guard(_SAVE_FAILED):
                earlier = self._last_saves.get(save.request_id)
                self._last_saves[save.request_id] = self._savers.submit(
                    self._save, save, self._states(save.page_ids), time.monotonic(), earlier
                )
                return
        self._copied_saves.put(save.number)
        self._ended_saves.put(save.number)

    def take_ended_loads(self) -> list[tuple[Load, int]]:
        """Each comes with the token at which its request can be resumed."""
        ended = []
        for load, good, reason in [self._ended_loads.get() for _ in range(self._ended_loads.qsize())]:
            if not self._is_right(load):  # The weights may have changed while it was under way.
                good, reason = load.start, reasons.OFF
            if good < load.hit.tokens:
                self._short_loads.append((load.request_id, good, reason))
            ended.append((load, good))
        return ended

    def take_reports(self, *, with_parts: bool = False) -> Reports:
        # In this order, so that no save is reported as ended before it is as copied.
        ended = [self._ended_saves.get() for _ in range(self._ended_saves.qsize())]
        copied = [self._copied_saves.get() for _ in range(self._copied_saves.qsize())]
        parts = {self._rank: tuple(self._parts)} if with_parts else {}
        short, self._short_loads = self._short_loads, []
        return Reports(parts, copied, ended, not self._weights.trusted, self.adapters.take_news(), short)

    def close(self) -> None:
        self._loaders.shutdown(cancel_futures=True)
        self._savers.shutdown()  # Those of the last requests may be waiting. Each has its deadline.
        self._link.close()

    def _is_right(self, transfer: Load | Save) -> bool:
        """Whether the weights are still those that its keys name."""
        return self._weights.trusted and self.adapters.is_unchanged(transfer.adapter)

    def _states(self, page_ids: list[list[int]]) -> list[kv.State]:
        """Call this on the model's thread, so that copies are ordered after the model's work."""
        return [memory.pages(page_ids[part.table]) for part, memory in self._parts.items()]

    def _load(self, load: Load, states: Sequence[kv.State], began: float) -> None:
        start, stop = load.start, load.hit.tokens
        _log.info("Rangewell is loading tokens %d to %d for %s", start, stop, load.request_id)
        good, why = start, [reasons.TIMEOUT]
        with (
            self._warnings.guard(_LOAD_FAILED, lambda error: why.append(reasons.reason_of(error))),
            self._link.asking("loads", began + load.timeout) as (cache, deadline),
        ):
            good = cache.load(
                load.hit,
                states,
                start=start,
                timeout=seconds_until(deadline),
                on_failure=lambda error: why.append(reasons.reason_of(error, was_there=True)),
            )
        size = sum(len(group.blocks_needed(good, start)) * group.layout.block_bytes for group in self.groups)
        self._recorder.record(loaded_bytes=size, load_seconds=time.monotonic() - began)
        _log.info("Rangewell loaded %d of %d tokens for %s", good - start, stop - start, load.request_id)
        self._end_load(load, good, why[-1])

    def _end_load(self, load: Load, good: int, reason: str = reasons.ERROR) -> None:
        self._recorder.record(failed_loads=int(good < load.hit.tokens))
        self._ended_loads.put((load, good, reason))

    def _save(
        self,
        save: Save,
        states: Sequence[kv.State],
        began: float,
        earlier: concurrent.futures.Future[None] | None,
    ) -> None:
        if earlier is not None:  # Or both would send the blocks that the pool has yet to get.
            concurrent.futures.wait([earlier])
        deadline = began + self._settings.save_timeout
        release_pages = functools.cache(lambda: self._copied_saves.put(save.number))  # Only once.
        size = None
        with self._warnings.guard(_SAVE_FAILED), self._link.asking("saves", deadline) as (cache, _):
            stored = cache.save(
                save.prompt,
                states,
                save.checkpoints,
                timeout=seconds_until(deadline),
                ttl=save.wishes.ttl,
                _arrived=save.arrived,
                on_copied=release_pages,
            )
            size = sum(blocks * g.layout.block_bytes for blocks, g in zip(stored, self.groups, strict=True))
            tokens = max(blocks * g.block_tokens for blocks, g in zip(stored, self.groups, strict=True))
            _log.info("Rangewell saved %d new tokens for %s (%d bytes)", tokens, save.request_id, size)
        if size is None:  # The warning that gives the reason is rate-limited, and names no request.
            _log.info("Rangewell did not save %s", save.request_id)
        self._recorder.record(
            saved_bytes=size or 0, failed_saves=int(size is None), save_seconds=time.monotonic() - began
        )
        release_pages()
        if save.wishes.retain:
            self._recorder.record(failed_pins=int(size is None or not self._retain(save, deadline)))
        self._ended_saves.put(save.number)

    def _retain(self, save: Save, deadline: float) -> bool:
        with self._warnings.guard("Rangewell could not retain a request's state"):
            cache = self._link.get(deadline)
            hit = cache.match(save.prompt, timeout=seconds_until(deadline))
            cache.pin(hit, save.wishes.retain, timeout=seconds_until(deadline))
            _log.info("Rangewell retains %d tokens for %s", hit.tokens, save.request_id)
            return hit.tokens == save.checkpoints[-1]
        return False


def _unbind() -> None:
    """Lets this thread, and the client's threads that it goes on to start, use all of the engine's cores.

    On a CPU, vLLM binds the model's thread to one core, and a new thread inherits that.
    """
    if current_platform.is_cpu() and (engine := multiprocessing.parent_process()) and engine.pid:
        os.sched_setaffinity(0, os.sched_getaffinity(engine.pid))
