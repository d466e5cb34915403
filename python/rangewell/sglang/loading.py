"""Sees the tensors that SGLang loads, long before it makes its back end."""

import functools
import logging
from collections.abc import Callable
from typing import Any

import torch
from sglang.srt.lora.lora import LoRAAdapter

from rangewell.kv.weights import WHOLE_LOADERS, Weights

weights = Weights(logging.getLogger("rangewell.sglang"))
"""Those of this process's scheduler."""
adapters: list[object] = []
"""The id and settings of each adapter of `--lora-paths`."""


def make_model(
    make: Callable[..., Any], model_config: Any, load_config: Any, *rest: Any, **options: Any
) -> torch.nn.Module:
    make = functools.partial(make, model_config, load_config, *rest, **options)
    if load_config.load_format in WHOLE_LOADERS:
        return weights.follow(make, load_config.load_format, multimodal=model_config.is_multimodal)
    weights.add_unseen()
    return make()


def add_adapter(adapter: LoRAAdapter) -> None:
    parts = [
        adapter.embedding_layers,
        adapter.added_tokens_embeddings,
        *(each.weights for each in adapter.layers),
    ]
    for part in parts:  # SGLang maps the file, to which a write may leave no trace.
        part.update({name: tensor.clone() for name, tensor in part.items() if not tensor.is_pinned()})
    weights.add(item for part in parts for item in part.items())
    adapters.append((adapter.uid, adapter.config.hf_config, adapter.config.added_tokens_config))
