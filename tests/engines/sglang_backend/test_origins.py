"""An SGLang engine whose state may come from another engine saves none of it."""

import contextlib
import pickle
import time
import types

import pytest
import torch
from sglang.srt.observability import req_time_stats

from engines.harness.pool_site import SETTINGS
from engines.harness.support import some_weights
from engines.sglang_backend.test_identity import published
from rangewell import kv, sglang
from rangewell.sglang import host, storage


@pytest.mark.parametrize(("mode", "objects"), [("null", 1), ("prefill", 1), ("decode", 0)])
def test_a_decoder_behind_a_prefill_engine_saves_nothing(llama, cluster, monkeypatch, mode, objects):
    layout = kv.Layout("model", "uint8", layers=1, bytes_per_token=4, block_tokens=16)
    monkeypatch.setattr(host, "pieces_of", lambda _: [torch.zeros(2, 64, dtype=torch.uint8)])
    monkeypatch.setattr(host, "layout_of", lambda *_: layout)
    monkeypatch.setattr(storage, "watched_weights", some_weights)
    config = types.SimpleNamespace(extra_config={"pool": cluster.address, **SETTINGS})
    vars(config).update(
        pp_size=1, attn_cp_size=1, dcp_size=1, tp_rank=0, dp_rank=0, enable_storage_metrics=False
    )
    with (
        published(llama, hicache_storage_backend="dynamic", disaggregation_mode=mode),
        contextlib.closing(storage.RangewellStorage(config, {})) as back_end,
        cluster.connect() as pool,
    ):
        back_end.register_mem_pool_host(None)
        assert back_end.batch_set_v1(["first", "second"], torch.arange(32)) == [True, True]
        assert len(list(pool.keys())) == objects


def test_a_request_tells_the_scheduler_when_it_reached_the_front_end(monkeypatch: pytest.MonkeyPatch) -> None:
    base = req_time_stats.ReqTimeStatsBase
    monkeypatch.setattr(base, "__getstate__", base.__getstate__)  # So that it is put back.
    sglang._send_arrivals()
    times = req_time_stats.APIServerReqTimeStats(created_time=time.perf_counter() - 3600)
    for process in req_time_stats.DPControllerReqTimeStats, req_time_stats.SchedulerReqTimeStats:
        times = process.new_from_obj(pickle.loads(pickle.dumps(times)))
    assert 3599 < time.time() - times.rangewell_arrived < 7200
