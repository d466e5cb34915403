"""What the connector can't do stops the engine at its start, and says what to do."""

import dataclasses

import pytest
import torch
import transformers
import vllm
from vllm import EngineArgs
from vllm.config import KVTransferConfig, PoolerConfig, set_current_vllm_config
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1 import kv_cache_interface as specs

SHAPE = {"block_size": 128, "num_kv_heads": 2, "head_size": 64, "dtype": torch.float32}
FULL = specs.FullAttentionSpec(**SHAPE)


def config_of(model, transfer=None, **options):
    ours = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": {"pool": "a:1"}}
    transfer = KVTransferConfig(kv_role="kv_both", **ours | (transfer or {}))
    return EngineArgs(
        str(model), skip_tokenizer_init=True, kv_transfer_config=transfer, **options
    ).create_engine_config()


def start(config, spec=FULL):
    cache = specs.KVCacheConfig(8, [], [specs.KVCacheGroupSpec(["layer"], spec)])
    with set_current_vllm_config(config):
        return KVConnectorFactory.create_connector(config, KVConnectorRole.SCHEDULER, cache)


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ({"pool": "a:1", "load_timeot": 1}, "unknown keys.*load_timeot"),
        ({"pool": "a:1", "load_timeout": "1s"}, "load_timeout.*like 2.0"),
        ({}, "RANGEWELL_POOL"),
        ({"pool": "a:1", "shared_tp_size": 0}, "shared_tp_size.*at least 1"),
    ],
)
def test_a_bad_setting_is_refused(llama, monkeypatch, settings, advice):
    monkeypatch.delenv("RANGEWELL_POOL", raising=False)
    with pytest.raises(ValueError, match=advice):
        start(config_of(llama, {"kv_connector_extra_config": settings}))


@pytest.mark.parametrize(
    ("options", "spec", "feature"),
    [
        ({}, specs.CrossAttentionSpec(**SHAPE), "CrossAttention"),
        ({"enable_prefix_caching": False}, specs.MambaSpec(128, ((4,),), (torch.float32,)), "prefix-caching"),
        (
            {"runner": "pooling", "convert": "embed", "pooler_config": PoolerConfig(pooling_type="MEAN")},
            FULL,
            "pooling",
        ),
    ],
)
def test_what_is_unsupported_is_refused_in_our_words(llama, options, spec, feature):
    with pytest.raises(ValueError, match=f"Rangewell's connector does not support .*{feature}"):
        start(config_of(llama, **options), spec)


def test_so_is_returning_routed_experts(llama):
    config = config_of(llama)
    config.aux_output_config.enable_return_routed_experts = True  # vLLM itself refuses the flag on a CPU.
    with pytest.raises(ValueError, match="does not support --enable-return-routed-experts"):
        start(config)


def test_so_is_a_draft_model_where_a_blocks_hash_does_not_cover_its_state(llama):
    config = config_of(llama, speculative_config={"method": "ngram", "num_speculative_tokens": 2})
    start(config)
    config.speculative_config.method = "eagle"
    with pytest.raises(ValueError, match=r"draft model before vLLM 0\.34"):
        start(config)
    config.num_hash_lookahead_tokens = 0  # As in 0.33, which has them, but not beside a connector.
    with pytest.raises(ValueError, match="without lookahead hashes"):
        start(config)


def test_a_size_to_share_must_suit_the_engine_and_the_model(llama):
    sharing = {"kv_connector_extra_config": {"pool": "a:1", "shared_tp_size": 3}}
    with pytest.raises(ValueError, match="must be a multiple of this engine's size, 2"):
        start(config_of(llama, sharing, tensor_parallel_size=2))
    with pytest.raises(ValueError, match="can't divide the state of recurrent layers"):
        start(config_of(llama, sharing), specs.MambaSpec(128, ((4,),), (torch.float32,)))


def test_offloading_may_not_take_the_connectors_place(llama):
    ours = {"kv_connector": "RangewellConnector", "kv_role": "kv_both"}
    several = {"kv_connector": "MultiConnector", "kv_connector_extra_config": {"connectors": [ours]}}
    for transfer in (None, several):
        with pytest.raises(ValueError, match="--kv-offloading-size would replace Rangewell's connector"):
            config_of(llama, transfer, kv_offloading_size=1)
    another = config_of(llama, {"kv_connector": "ExampleConnector"}, kv_offloading_size=1)
    assert another.kv_transfer_config.kv_connector == "OffloadingConnector"


def write_llava(llama, folder) -> None:
    text = transformers.AutoConfig.from_pretrained(llama)
    llava = transformers.LlavaConfig(text_config=text, architectures=["LlavaForConditionalGeneration"])
    llava.save_pretrained(folder)


def test_clients_may_send_embeddings_only_as_they_could_without_the_connector(llama, tmp_path, monkeypatch):
    """A request that left its embeddings out would end the engine."""
    write_llava(llama, tmp_path)

    def allowed(transfer=None, **options) -> tuple[bool, bool]:
        config = config_of(tmp_path, transfer, **options)
        media = config.model_config.multimodal_config
        return media.enable_mm_embeds, media.allow_missing_mm_embeddings

    ours = {"kv_connector": "RangewellConnector", "kv_role": "kv_both"}
    several = {"kv_connector": "MultiConnector", "kv_connector_extra_config": {"connectors": [ours, ours]}}
    assert allowed() == allowed(several) == (False, False)
    assert allowed(enable_mm_embeds=True) == (True, False)
    assert allowed({"kv_connector": "ExampleConnector"}) == (True, True)

    config = config_of(tmp_path)
    config.model_config.multimodal_config.allow_missing_mm_embeddings = True
    monkeypatch.setattr("rangewell.vllm.configuring.installed", False)
    with pytest.raises(ValueError, match="VLLM_PLUGINS"):
        start(config)


def test_an_eviction_fails_no_request_whether_the_connector_is_alone_or_one_of_several(llama):
    alone = config_of(llama, {"kv_connector_module_path": "rangewell.vllm"})
    start(alone)
    assert alone.kv_transfer_config.kv_load_failure_policy == "recompute"

    ours = dataclasses.asdict(config_of(llama).kv_transfer_config)
    del ours["engine_id"]
    several = {"kv_connector": "MultiConnector", "kv_connector_extra_config": {"connectors": [ours]}}
    with pytest.raises(ValueError, match="kv_load_failure_policy"):
        start(config_of(llama, several))


def test_an_untested_release_gets_the_connector_once_it_is_opted_in(llama, monkeypatch):
    monkeypatch.setattr(vllm, "__version__", "0.99.1")
    assert EngineArgs(str(llama), skip_tokenizer_init=True).create_engine_config().kv_transfer_config is None
    assert type(start(config_of(llama))).__name__ == "IdleConnector"
    monkeypatch.setenv("RANGEWELL_UNTESTED_ENGINE", "0.99")
    assert type(start(config_of(llama))).__name__ == "RangewellConnector"
