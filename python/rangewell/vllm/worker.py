"""The half that lives in each of vLLM's workers: it moves pages on threads, while the model goes on."""

import concurrent.futures
import functools
import time
from collections.abc import Callable
from typing import TypeVar

import torch
from vllm.logger import init_logger

from rangewell import kv
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm.link import Link, seconds_until
from rangewell.vllm.messages import Load, Save
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")

T = TypeVar("T")


class WorkerSide:
    def __init__(self, settings: Settings, layout: kv.Layout, layers: list[torch.Tensor]) -> None:
        self.layout = layout
        self._settings = settings
        self._memory = kv.PagedMemory(layers)
        self._link = Link(settings)
        self._warnings = ThrottledLog(_log)
        # Separate threads, so that no load waits behind a save.
        self._loaders = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-load")
        self._savers = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-save")
        self._loads: dict[str, concurrent.futures.Future[list[int]]] = {}
        self._saves: dict[str, concurrent.futures.Future[None]] = {}

    def start_load(self, load: Load) -> None:
        deadline = time.monotonic() + self._settings.load_timeout
        size = self.layout.block_tokens
        all_pages = load.page_ids[load.start // size : load.stop // size]
        work = functools.partial(self._load, load, deadline)
        self._loads[load.request_id] = self._start(self._loaders, work, load, all_pages)

    def start_save(self, save: Save) -> None:
        work = functools.partial(self._save, save, time.monotonic() + self._settings.save_timeout)
        self._saves[save.request_id] = self._start(self._savers, work, save, None)

    def take_ended_loads(self) -> dict[str, list[int]]:
        """For each request whose load has ended, the pages that must be computed after all."""
        ended = [request_id for request_id, load in self._loads.items() if load.done()]
        return {request_id: self._loads.pop(request_id).result() for request_id in ended}

    def take_ended_saves(self) -> set[str]:
        ended = {request_id for request_id, save in self._saves.items() if save.done()}
        for request_id in ended:
            self._saves.pop(request_id).result()
        return ended

    def close(self) -> None:
        self._loaders.shutdown(cancel_futures=True)
        self._savers.shutdown(cancel_futures=True)
        self._link.close()

    def _start(
        self,
        threads: concurrent.futures.Executor,
        work: Callable[[kv.State], T],
        transfer: Load | Save,
        otherwise: T,
    ) -> concurrent.futures.Future[T]:
        """The result is `otherwise` if `work` fails in any way: vLLM waits to hear that it has ended."""

        def guarded(state: kv.State) -> T:
            with self._warnings.guard("A load or save in Rangewell was given up"):
                return work(state)
            return otherwise

        with self._warnings.guard("A load or save in Rangewell could not begin"):
            # The state is made here, on the model's thread, to be ordered after the model's work.
            state = self._memory.pages(transfer.page_ids)
            return threads.submit(guarded, state)
        failed: concurrent.futures.Future[T] = concurrent.futures.Future()
        failed.set_result(otherwise)
        return failed

    def _load(self, load: Load, deadline: float, state: kv.State) -> list[int]:
        _log.info("Rangewell is loading tokens %d to %d for %s", load.start, load.stop, load.request_id)
        good = load.start
        with self._warnings.guard("Rangewell could not load a prefix, so it will be computed"):
            cache = self._link.cache(self.layout, deadline)
            match = load.matches[self.layout.rank]
            good = cache.load(match, state, start=load.start, stop=load.stop, timeout=seconds_until(deadline))
        size = self.layout.block_tokens
        wanted = load.stop - load.start
        _log.info("Rangewell loaded %d of %d tokens for %s", good - load.start, wanted, load.request_id)
        return load.page_ids[good // size : load.stop // size]

    def _save(self, save: Save, deadline: float, state: kv.State) -> None:
        cache = self._link.cache(self.layout, deadline)
        stored = cache.save(save.prompt, state, timeout=seconds_until(deadline))
        _log.info("Rangewell saved %d new tokens for %s", stored, save.request_id)
