"""A storage back end for SGLang's hierarchical cache. docs/engines.md has the settings.

Every SGLang beside this package imports it, whether or not it uses Rangewell. So nothing that could fail is
imported until the back end is asked for.
"""

import time
from collections.abc import Callable
from typing import Any

TESTED = ("1.0",)


def register() -> None:
    """The entry point, through which the back end learns what weights were loaded."""
    import sglang

    from rangewell.kv import releases

    if not releases.is_allowed(sglang.__version__, TESTED):
        return
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    HookRegistry.register("sglang.srt.model_loader.loader._initialize_model", _make_model, HookType.AROUND)
    HookRegistry.register("sglang.srt.lora.lora.LoRAAdapter.initialize_weights", _adapter_loaded)
    _send_arrivals()


def _send_arrivals() -> None:
    """Has a request tell the scheduler when it reached the front end, which may be a long step earlier."""
    from sglang.srt.observability.req_time_stats import APIServerReqTimeStats, ReqTimeStatsBase

    describe = ReqTimeStatsBase.__getstate__

    def describe_with_arrival(times: Any) -> dict[str, Any]:
        arrived = times.rangewell_arrived
        if isinstance(times, APIServerReqTimeStats) and times.created_time:
            arrived = time.time() - (time.perf_counter() - times.created_time)
        return {**describe(times), "rangewell_arrived": arrived}

    # Each process on the way keeps only the fields that its own class has.
    ReqTimeStatsBase.rangewell_arrived, ReqTimeStatsBase.__getstate__ = None, describe_with_arrival


def _is_asked_for() -> bool:
    from sglang.srt import runtime_context

    published = runtime_context.get_context().is_config_namespace_published("memory")
    return bool(published and runtime_context.get_memory().hicache_storage_backend == "dynamic")


def _make_model(make: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    if not _is_asked_for():
        return make(*arguments, **options)
    from rangewell.sglang import identity, loading

    identity.note_files(loading.weights)
    return loading.make_model(make, *arguments, **options)


def _adapter_loaded(_: None, adapter: Any) -> None:
    from sglang.srt import runtime_context

    # One that is loaded later gets a random id, which is part of the keys of its pages.
    if _is_asked_for() and adapter.uid in (
        each.lora_id for each in runtime_context.get_lora().lora_paths or ()
    ):
        from rangewell.sglang import loading

        loading.add_adapter(adapter)


def __getattr__(name: str) -> type:
    if name != "RangewellStorage":
        raise AttributeError(name)
    import sglang

    from rangewell.kv import releases
    from rangewell.sglang import idle

    working = "rangewell.sglang.storage:RangewellStorage"
    return releases.choose("SGLang", sglang.__version__, TESTED, working, idle.storage)
