"""Takes the steps that saves need, for an engine in the user's own process.

A save begins with one step of the engine, and its pages come back with a later one. A server takes those
by itself. This kind of engine steps only while the user waits for an answer.
"""

import collections
import functools
import time
import weakref
from collections.abc import Callable
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.engine import EngineCoreOutputs
from vllm.v1.engine.core import EngineCore
from vllm.v1.engine.core_client import InprocClient

# For each engine that has the connector, what our steps gave and the user has yet to be given. vLLM frees an
# engine when the last reference to it goes, so nothing here may hold one.
_unread: weakref.WeakKeyDictionary[KVCacheManager, collections.deque[EngineCoreOutputs]]
_unread = weakref.WeakKeyDictionary()


def step_for_saves(cache: KVCacheManager) -> None:
    """For the engine that has this cache. It does nothing to a server."""
    _wrap_vllm()
    _unread[cache] = collections.deque()


@functools.cache
def _wrap_vllm() -> None:
    get_output, abort, reset = (
        InprocClient.get_output,
        InprocClient.abort_requests,
        EngineCore.reset_prefix_cache,
    )

    def get_output_and_save(client: InprocClient) -> EngineCoreOutputs:
        unread = _unread.get(client.engine_core.scheduler.kv_cache_manager)
        outputs = unread.popleft() if unread else get_output(client)
        _step_while(client.engine_core, _has_saves_to_begin)
        return outputs

    def abort_and_save(client: InprocClient, request_ids: list[str]) -> None:
        abort(client, request_ids)  # That is how a stop string ends a request.
        _step_while(client.engine_core, _has_saves_to_begin)

    def wait_and_reset(core: EngineCore, *arguments: Any, **options: Any) -> bool:
        _step_while(core, lambda scheduler: scheduler.has_requests())  # Pauses and sleeps come here too.
        return bool(reset(core, *arguments, **options))

    InprocClient.get_output, InprocClient.abort_requests = get_output_and_save, abort_and_save
    EngineCore.reset_prefix_cache = wait_and_reset


def _has_saves_to_begin(scheduler: Any) -> bool:
    return bool(scheduler.finished_req_ids)  # The next step tells the workers of these.


def _step_while(core: EngineCore, needed: Callable[[Any], bool]) -> None:
    """Only while the engine has nothing to compute, so that each step is brief."""
    unread = _unread.get(core.scheduler.kv_cache_manager) if type(core) is EngineCore else None
    while unread is not None and needed(core.scheduler) and not core.scheduler.has_unfinished_requests():
        outputs, model_executed = core.step_fn()
        core.post_step(model_executed=model_executed)
        unread.extend(each for each in (outputs or {}).values() if each.outputs)
        if needed(core.scheduler):
            time.sleep(0.001)
