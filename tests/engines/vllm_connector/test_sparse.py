"""Sparse attention's indexers, compressed pages and rings."""

import json
import logging
import subprocess
import sys
import types
from pathlib import Path

import pytest
import torch
from vllm.v1 import kv_cache_interface as specs

from engines.vllm_connector.test_settings import config_of
from local_pool import PATIENCE, eventually
from rangewell import kv
from rangewell.kv.weights import Weights
from rangewell.vllm import releases
from rangewell.vllm.messages import Load, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.parts import parts_of
from rangewell.vllm.settings import Settings, refuse_unsupported
from rangewell.vllm.worker import WorkerSide

# The last indexer keeps one state for every four tokens, in a page that does not divide by its 64.
SHAPES = {"mla": (1, 64, 656), "indexer": (1, 64, 132), "compressed": (1, 16, 131), "ring": (1, 8, 32)}


@pytest.mark.timeout(900)
@pytest.mark.skipif(not torch.cpu._is_amx_tile_supported(), reason="vLLM's kernels for this model need AMX")
def test_a_second_deepseek_v4_hits_the_first_and_damage_changes_its_answer(cluster, tmp_path):
    def run() -> dict[str, dict]:
        script = Path(__file__).with_name("deepseek_v4.py")
        subprocess.run([sys.executable, "-P", script, tmp_path, cluster.address], check=True)
        return json.loads((tmp_path / "answers.json").read_text())

    first, second = run(), run()
    assert first["whole"]["hit"] == 0
    assert second["whole"] == first["whole"] | {"hit": 256}
    # An indexer chooses all tokens of a prompt as short as this, whatever its state.
    for zeroed in ("1.attn", "1.attn.compressor.state_cache", "2.attn.swa_cache"):
        assert second[zeroed]["hit"] == 256
        assert second[zeroed]["logprob"] != first["whole"]["logprob"], zeroed
    assert any(answer["tokens"] != first["whole"]["tokens"] for answer in second.values())


def test_a_load_restores_every_layer_of_a_mixed_group_and_leaves_a_ring_alone(
    llama, shared_pool, pool, namespace
):
    """On vLLM's descriptions of them, since no CPU runs DeepSeek-V3.2 or a model with rings."""

    def spec(kind: type, name: str, tokens: int) -> specs.KVCacheSpec:
        return kind(block_size=tokens, num_kv_heads=1, head_size=SHAPES[name][-1], dtype=torch.uint8)

    mixed = {name: spec(specs.MLAAttentionSpec, name, 64) for name in ("mla", "indexer", "compressed")}
    groups = [
        specs.KVCacheGroupSpec(["ring"], spec(specs.CircularBufferSpec, "ring", 8)),
        specs.KVCacheGroupSpec(list(mixed), specs.UniformTypeKVCacheSpecs(64, kv_cache_specs=mixed)),
    ]
    cache, config = specs.KVCacheConfig(8, [], groups), config_of(llama)
    layer = types.SimpleNamespace(get_attn_backend=lambda: object)
    config.compilation_config.static_forward_context.update(dict.fromkeys(SHAPES, layer))
    refuse_unsupported(config, releases.cache_groups(cache))

    tensors = {name: torch.randint(256, (8, *shape), dtype=torch.uint8) for name, shape in SHAPES.items()}
    expected = {name: tensor.clone() for name, tensor in tensors.items()}
    for name in mixed:
        expected[name][[5, 3]] = tensors[name][[1, 2]]
    settings = Settings(pool=shared_pool.address, namespace=namespace, match_timeout=PATIENCE)
    parts = parts_of(config, settings, "model", cache, tensors, 0)
    worker = WorkerSide(settings, 0, parts, Weights(logging.getLogger()), Recorder())
    prompt = kv.Prompt.from_hashes(range(2), 64)
    worker.start_save(Save("saved", prompt, [[6], [1, 2]], [128], [0]))
    eventually(lambda: worker.take_reports().ended)

    matcher = kv.HybridCache(pool, worker.groups)
    load = Load("loaded", matcher.match(prompt, timeout=PATIENCE), [[7], [5, 3]], 0, PATIENCE)
    worker.start_load(load)
    assert eventually(worker.take_ended_loads) == [(load, 128)]
    assert all(torch.equal(tensors[name], expected[name]) for name in SHAPES)

    assert pool.remove(load.hit.matches[worker.groups[1].layout].pieces[0].key)
    assert matcher.match(prompt, timeout=PATIENCE).tokens == 0
    worker.close()
