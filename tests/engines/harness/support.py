"""What the tests of all engines use."""

import json
import logging
import random
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import tokenizers
import torch

import rangewell
from rangewell.kv.weights import Weights


def random_tokens(seed: object, count: int) -> list[int]:
    return random.Random(str(seed)).choices(range(1024), k=count)


def in_one_process(*values: str):
    """A fixture's parameter whose tests are not spread over processes, so that its engines start once."""
    name = "-".join(values)
    return pytest.param(values, id=name, marks=pytest.mark.xdist_group(name))


def damage(pool: rangewell.Pool, key: str) -> None:
    """Writes an object again with the signs of its numbers flipped, under valid checksums.

    If they have 16 bits and not 32, it flips every other one.
    """
    attributes = pool.stat(key).attributes
    words = np.frombuffer(pool.read(key), np.uint32)
    assert pool.remove(key)
    assert pool.put(key, words ^ np.uint32(1 << 31), attributes=attributes)


def write_tokenizer(folder: Path) -> Path:
    """Token i is the word "w<i>"."""
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({f"w{i}": i for i in range(1024)}, "w0"))
    words.save(str(folder / "tokenizer.json"))
    (folder / "tokenizer_config.json").write_text(json.dumps({"tokenizer_class": "PreTrainedTokenizerFast"}))
    return folder


def write_adapter(folder: Path, seed: int) -> None:
    """A LoRA adapter for the seeded Llama, which changes the keys and values of its first layer."""
    folder.mkdir(exist_ok=True)
    generator = np.random.default_rng(seed)
    shapes = {"q_proj": 256, "k_proj": 128, "v_proj": 128}
    tensors = {
        f"base_model.model.model.layers.0.self_attn.{module}.lora_{half}.weight": generator.normal(
            0, 0.2, shape
        ).astype(np.float32)
        for module, width in shapes.items()
        for half, shape in (("A", (8, 256)), ("B", (width, 8)))
    }
    safetensors.numpy.save_file(tensors, folder / "adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": list(shapes)}
    (folder / "adapter_config.json").write_text(json.dumps(config))


def edit_slightly(model: Path) -> None:
    """Changes 1 KiB of the seeded Llama's 11 MB, and with it every answer."""
    tensors = safetensors.numpy.load_file(model / "model.safetensors")
    tensors["model.layers.0.input_layernorm.weight"] *= -1
    safetensors.numpy.save_file(tensors, model / "model.safetensors", {"format": "pt"})


def some_weights() -> Weights:
    """As an engine has them once it has loaded its model."""
    weights = Weights(logging.getLogger())
    weights.add([("weight", torch.ones(1))])
    return weights
