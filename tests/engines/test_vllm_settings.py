"""Mistakes in the configuration stop the engine at its start, and say what to do."""

import pytest
from vllm import EngineArgs
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.kv_cache_interface import KVCacheConfig

from rangewell.vllm import RangewellConnector


@pytest.mark.parametrize(
    ("transfer", "advice"),
    [
        ({"kv_connector_extra_config": {"pool": "a:1", "load_timeot": 1}}, "unknown keys.*load_timeot"),
        ({"kv_connector_extra_config": {}}, "RANGEWELL_POOL"),
        ({"kv_connector_extra_config": {"pool": "a:1"}}, "kv_load_failure_policy"),
    ],
)
def test_a_bad_configuration_is_refused(llama, monkeypatch, transfer, advice):
    monkeypatch.delenv("RANGEWELL_POOL", raising=False)
    names = {"kv_connector": "RangewellConnector", "kv_connector_module_path": "rangewell.vllm"}
    transfer = KVTransferConfig(**names, kv_role="kv_both", **transfer)
    config = EngineArgs(
        str(llama), skip_tokenizer_init=True, kv_transfer_config=transfer
    ).create_engine_config()
    with pytest.raises(ValueError, match=advice):
        RangewellConnector(config, KVConnectorRole.SCHEDULER, KVCacheConfig(0, [], []))
