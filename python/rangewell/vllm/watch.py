"""Notices whatever could change a worker's weights.

vLLM tells a connector nothing of that, and has many ways to do it: reloads, transfers from a trainer, a
user's extensions and functions. But they all reach the worker through its wrapper. So we watch the wrapper,
and list what is known to leave the weights alone. A gap in that list costs hits, never a wrong answer.
"""

import functools
import sys
from collections.abc import Callable
from typing import Any

from vllm.v1.worker.worker_base import WorkerWrapperBase

from rangewell.kv.weights import Weights
from rangewell.vllm.loading import weights

# Adapters are watched in adapters.py.
_HARMLESS = """
    rank device check_health synchronize_device profile checkpoint_prepare checkpoint_restore
    compile_or_warm_up_model determine_available_memory update_max_model_len notify_kv_cache_ready
    disable_extensible_kv_cache extensible_kv_cache_unsupported_reason set_mamba_block_size
    get_supported_tasks get_kv_connector_handshake_metadata get_model_inspection get_encoder_timing_stats
    supports_draft_weight_updates has_incomplete_weight_update compute_weight_checksums
    init_weight_transfer_engine shutdown_weight_transfer_engine save_sharded_state
    sample_tokens execute_dummy_batch probe_forward take_draft_token_ids flush_aux_output
    next_kv_transfer_poll_time poll_kv_transfers
    reset_encoder_cache release_late_interaction_query_cache set_kv_cache_reclaimable wake_up
    add_lora remove_lora pin_lora list_loras"""
# These are harmless with some arguments. A deeper sleep throws the weights away.
_HARMLESS_IF: dict[str, Callable[..., bool]] = {
    "sleep": lambda level=1: level == 1,
    "discard": lambda tags: set(tags) == {"kv_cache"},
}


@functools.cache
def watched_weights() -> Weights:
    """The weights of this process's worker, which are watched from the first call on."""
    harmless = frozenset(_HARMLESS.split())

    def used(name: str) -> None:
        weights.distrust(f"the worker's `{name}` was used, which may have changed the weights")

    def forward(wrapper: WorkerWrapperBase, name: str) -> Any:
        found = getattr(vars(wrapper).get("worker"), name)
        if name in _HARMLESS_IF:
            return functools.partial(call_checked, name, found)
        # An engine in the user's process takes a reference to the model, only to free it in the end.
        if name not in harmless and _caller() != "vllm.v1.engine.llm_engine":
            used(name)
        return found

    def call_checked(name: str, method: Any, /, *arguments: Any, **options: Any) -> Any:
        if not _HARMLESS_IF[name](*arguments, **options):
            used(name)
        return method(*arguments, **options)

    def guarded(name: str) -> property:
        def get(wrapper: WorkerWrapperBase) -> Any:
            if not _caller().startswith("vllm."):  # The wrapper's own methods need it for each step.
                used(name)
            return vars(wrapper)[name]

        return property(get, lambda wrapper, value: vars(wrapper).update({name: value}))

    WorkerWrapperBase.__getattr__ = forward
    for name in ("worker", "vllm_config"):  # The wrapper holds these itself, and both lead to the layers.
        setattr(WorkerWrapperBase, name, guarded(name))
    return weights


def _caller() -> str:
    """The module that called the function that calls this."""
    return str(sys._getframe(2).f_globals.get("__name__", ""))
