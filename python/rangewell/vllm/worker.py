"""The half that lives in each of vLLM's workers: it moves pages on threads, while the model goes on."""

import concurrent.futures
import time

import torch
from vllm.logger import init_logger

import rangewell
from rangewell import kv
from rangewell.vllm.link import Link, seconds_until
from rangewell.vllm.messages import Load, Save
from rangewell.vllm.pages import InPlace, Staged, state_of
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")


class WorkerSide:
    def __init__(self, settings: Settings, layout: kv.Layout, layers: list[torch.Tensor]) -> None:
        self.layout = layout
        self._settings = settings
        self._layers = layers
        self._link = Link(settings)
        # Separate threads, so that no load waits behind a save.
        self._loaders = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-load")
        self._savers = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-save")
        self._loads: dict[str, concurrent.futures.Future[list[int]]] = {}
        self._saves: dict[str, concurrent.futures.Future[None]] = {}

    def start_load(self, load: Load) -> None:
        deadline = time.monotonic() + self._settings.load_timeout
        state = state_of(self._layers, load.page_ids, loading=True)  # Here, on the model's thread.
        self._loads[load.request_id] = self._loaders.submit(self._load, load, state, deadline)

    def start_save(self, save: Save) -> None:
        deadline = time.monotonic() + self._settings.save_timeout
        state = state_of(self._layers, save.page_ids, loading=False)  # Here, on the model's thread.
        self._saves[save.request_id] = self._savers.submit(self._save, save, state, deadline)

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

    @torch.inference_mode()  # vLLM makes its pages in this mode, and only code in it may write them.
    def _load(self, load: Load, state: InPlace | Staged, deadline: float) -> list[int]:
        match = load.matches[self.layout.rank]
        _log.info("Rangewell is loading tokens %d to %d for %s", load.start, load.stop, load.request_id)
        try:
            cache = self._link.cache(self.layout, deadline)
            good = cache.load(match, state, start=load.start, stop=load.stop, timeout=seconds_until(deadline))
        except rangewell.Error as error:
            _log.warning("Rangewell could not be reached for a load: %s", error)
            good = load.start
        size = self.layout.block_tokens
        state.finish_load(good // size, load.stop // size)
        wanted = load.stop - load.start
        _log.info("Rangewell loaded %d of %d tokens for %s", good - load.start, wanted, load.request_id)
        return load.page_ids[good // size : load.stop // size]

    @torch.inference_mode()
    def _save(self, save: Save, state: InPlace | Staged, deadline: float) -> None:
        try:
            cache = self._link.cache(self.layout, deadline)
            stored = cache.save(save.prompt, state, timeout=seconds_until(deadline))
        except rangewell.Error as error:
            _log.warning("Rangewell did not save %s: %s", save.request_id, error)
        else:
            _log.info("Rangewell saved %d new tokens for %s", stored, save.request_id)
