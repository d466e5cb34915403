"""What goes into the names of state, in cases that no engine on this machine's CPU can show."""

import types

import torch
from vllm.v1.request import Request

from engines.harness.support import some_weights
from rangewell.vllm import lmcache, media


def test_a_front_ends_hashes_are_dropped_if_they_cover_the_old_name_of_an_image(monkeypatch):
    """Only vLLM 0.36 takes them."""
    monkeypatch.setattr(Request, "from_engine_core_request", lambda _request, _hasher, hashes=None: hashes)
    media._rename_on_arrival.__wrapped__("sha256")
    image = types.SimpleNamespace(identifier="a client's uuid", data=None)
    for features, kept in [([image], None), (None, [b"hash"])]:
        request = types.SimpleNamespace(mm_features=features)
        assert Request.from_engine_core_request(request, None, [b"hash"]) == kept


def test_engines_behind_lmcache_share_nothing_if_their_kernels_pack_pages_differently(monkeypatch):
    monkeypatch.setattr(lmcache, "model_of", lambda *_: "model")
    monkeypatch.setattr(lmcache, "watched_weights", some_weights)
    monkeypatch.setattr(lmcache.LMCacheMPConnector.__base__, "register_kv_caches", lambda *_: None)

    def name(backend: str, isa: str | None) -> str:
        layer = types.SimpleNamespace(get_attn_backend=lambda: type(backend, (), {}), isa=isa)
        layers = types.SimpleNamespace(static_forward_context={"layer": layer})
        connector = object.__new__(lmcache.LMCacheMPConnector)
        connector._vllm_config = types.SimpleNamespace(compilation_config=layers)
        connector._kv_transfer_config = types.SimpleNamespace(get_from_extra_config=lambda *_: "")
        ranks = types.SimpleNamespace(n_servers=1)
        connector.worker_adapter = types.SimpleNamespace(model_name="path", parallel_strategy=ranks)
        connector.register_kv_caches({"layer": torch.zeros(1)})
        return connector.worker_adapter.model_name

    assert len({name("Cpu", "amx"), name("Cpu", "amx"), name("Cpu", "vec"), name("Triton", None)}) == 3
