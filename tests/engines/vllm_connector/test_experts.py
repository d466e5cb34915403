"""A data-parallel rank's state depends on the other ranks' experts, which it may never read."""

import types
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from vllm.model_executor.model_loader import ep_weight_filter

from engines.harness.support import some_weights
from engines.vllm_connector.test_identity import config_of
from rangewell.vllm import loading, releases
from rangewell.vllm.identity import model_of
from rangewell.vllm.settings import Settings

SPREAD = {"data_parallel_size": 2, "enable_expert_parallel": True}
FILTERED = SPREAD | {"enable_ep_weight_filter": True}


@pytest.mark.parametrize("options", [FILTERED, {"data_parallel_size": 2, "load_format": "sharded_state"}])
def test_a_rank_that_reads_only_its_own_experts_needs_a_model_id(
    model: Callable[[str], Path], options: dict[str, Any]
) -> None:
    config = config_of(model("qwen3-next"), **options)
    with pytest.raises(ValueError, match=r'experts.*Set "model_id"'):
        model_of(config, Settings(), some_weights())
    assert len({model_of(config, Settings(model_id=name), some_weights()) for name in "aab"}) == 2


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("qwen3-next", SPREAD),
        ("qwen3-next", FILTERED | {"data_parallel_size": 1, "tensor_parallel_size": 2}),
        ("seeded", {"data_parallel_size": 2, "load_format": "sharded_state"}),
    ],
)
def test_one_whose_group_reads_them_all_does_not(
    model: Callable[[str], Path], kind: str, options: dict[str, Any]
) -> None:
    assert model_of(config_of(model(kind), **options), Settings(), some_weights())


@pytest.mark.parametrize(
    ("newer", "elastic", "unseen"), [(False, False, False), (True, False, True), (True, True, False)]
)
def test_the_newer_release_filters_under_eplb_too(
    model: Callable[[str], Path], monkeypatch: pytest.MonkeyPatch, newer: bool, elastic: bool, unseen: bool
) -> None:
    config = config_of(model("qwen3-next"), **FILTERED)
    # vLLM refuses EPLB on a CPU when it makes the configuration.
    config.parallel_config.enable_eplb, config.parallel_config.enable_elastic_ep = True, elastic
    if newer:
        monkeypatch.setattr(ep_weight_filter, "compute_eplb_local_expert_ids", object(), raising=False)
    assert releases.filters_experts(config.parallel_config) == unseen
    assert loading.experts_are_unseen(config) == (unseen or elastic)


def test_another_ranks_checkpoint_is_part_of_the_identity(
    model: Callable[[str], Path], monkeypatch: pytest.MonkeyPatch
) -> None:
    def group_with(*others: str) -> Callable[[], object]:
        def broadcast(own: list[list[str]], rank: int) -> list[list[str]]:
            return [[others[rank - 1]]] if rank else own

        return lambda: types.SimpleNamespace(world_size=1 + len(others), broadcast_object_list=broadcast)

    def identity_beside(other: str) -> str:
        monkeypatch.setattr(loading, "get_dp_group", group_with(other))
        return model_of(config, Settings(), some_weights())

    config = config_of(model("qwen3-next"), **SPREAD)
    alone = model_of(config, Settings(), some_weights())
    monkeypatch.setattr(loading, "model_parallel_is_initialized", lambda: True)
    monkeypatch.setattr(loading, "get_tp_group", group_with())
    monkeypatch.setattr(loading, "get_pp_group", group_with())
    assert identity_beside(some_weights().name()) == alone != identity_beside("retrained")
