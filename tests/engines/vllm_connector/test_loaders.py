"""Loaders that make their models by themselves, as `ipc_cache`, `model_share` and `tensorizer` do."""

from typing import Any

import pytest
import torch
from vllm.config import LoadConfig
from vllm.model_executor.model_loader.base_loader import BaseModelLoader
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.sharded_state_loader import ShardedStateLoader

from engines.harness.support import some_weights
from rangewell.vllm import loading


class FromAPeer(DefaultModelLoader):
    def load_model(self, **_: Any) -> torch.nn.Module:
        return torch.nn.Linear(1, 1)


def test_a_draft_model_that_was_seen_does_not_name_a_target_that_was_not(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for patched in (
        (BaseModelLoader, "__init__"),
        (BaseModelLoader, "create_model"),
        (ShardedStateLoader, "iterate_over_files"),
    ):
        monkeypatch.setattr(*patched, getattr(*patched))  # So that it is put back.
    monkeypatch.setattr(loading, "weights", some_weights())  # The draft's.
    loading.install.__wrapped__()
    assert loading.weights.name()
    FromAPeer(LoadConfig()).load_model(vllm_config=None, model_config=None)
    with pytest.raises(ValueError, match='Set "model_id"'):
        loading.weights.name()
