"""What goes into the names of state, in cases that no engine on this machine's CPU can show."""

import types
from collections.abc import Callable

import pytest
import torch
import transformers
from vllm.v1.request import Request

from engines.harness.support import some_weights
from rangewell.lmcache import PRIVATE_MARK
from rangewell.vllm import lmcache, media


def test_a_front_ends_hashes_are_dropped_if_they_cover_the_old_name_of_an_image(monkeypatch):
    """Only vLLM 0.36 takes them."""
    monkeypatch.setattr(Request, "from_engine_core_request", lambda _request, _hasher, hashes=None: hashes)
    media._rename_on_arrival.__wrapped__("sha256")
    image = types.SimpleNamespace(identifier="a client's uuid", data=None)
    for features, kept in [([image], None), (None, [b"hash"])]:
        request = types.SimpleNamespace(mm_features=features)
        assert Request.from_engine_core_request(request, None, [b"hash"]) == kept


@pytest.fixture
def name_in_lmcache(monkeypatch) -> Callable[..., str]:
    monkeypatch.setattr(lmcache, "model_of", lambda *_: "model")
    monkeypatch.setattr(lmcache, "watched_weights", some_weights)
    monkeypatch.setattr(lmcache.LMCacheMPConnector.__base__, "register_kv_caches", lambda *_: None)

    def name(backend: str, isa: str | None = None, non_causal: bool = False, recurrent: bool = False) -> str:
        layer = types.SimpleNamespace(get_attn_backend=lambda: type(backend, (), {}), isa=isa)
        connector = object.__new__(lmcache.LMCacheMPConnector)
        connector._vllm_config = types.SimpleNamespace(
            compilation_config=types.SimpleNamespace(static_forward_context={"layer": layer}),
            model_config=types.SimpleNamespace(hf_config=transformers.LlamaConfig(), max_model_len=16),
            attention_config=types.SimpleNamespace(use_non_causal=non_causal),
        )
        connector._kv_transfer_config = types.SimpleNamespace(get_from_extra_config=lambda *_: "")
        connector._kv_cache_config = types.SimpleNamespace(has_mamba_layers=recurrent)
        ranks = types.SimpleNamespace(n_servers=1)
        connector.worker_adapter = types.SimpleNamespace(model_name="path", parallel_strategy=ranks)
        connector.register_kv_caches({"layer": torch.zeros(1)})
        return connector.worker_adapter.model_name

    return name


def test_engines_behind_lmcache_share_nothing_if_their_kernels_pack_pages_differently(name_in_lmcache):
    kernels = [("Cpu", "amx"), ("Cpu", "amx"), ("Cpu", "vec"), ("Triton", None)]
    assert len({name_in_lmcache(*each) for each in kernels}) == 3


def test_nor_does_one_whose_state_depends_on_later_tokens(name_in_lmcache):
    assert name_in_lmcache("Cpu", non_causal=True) == "path" != name_in_lmcache("Cpu")


def test_one_with_recurrent_layers_stays_out_of_the_pool(name_in_lmcache):
    assert PRIVATE_MARK in name_in_lmcache("Cpu", recurrent=True)
    assert PRIVATE_MARK not in name_in_lmcache("Cpu")
