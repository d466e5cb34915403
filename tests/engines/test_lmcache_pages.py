"""LMCache copies only a request's own pages, even for a transfer that it has given up."""

import socket
import time
import types
from collections.abc import Iterator

import pytest
import torch
from lmcache.v1.multiprocess.futures import MessagingFuture
from vllm import SamplingParams
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig, KVCacheGroupSpec, SlidingWindowSpec
from vllm.v1.request import Request

from rangewell.vllm.lmcache import LMCacheMPConnector
from rangewell.vllm.lmcache_pages import Copies, HeldPages


class Engine:
    """It has 7 pages. A request has ended, and the server has yet to answer for the store of its 3."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, server: socket.socket) -> None:
        self.now, self.server, self.store = 0, server, MessagingFuture()
        monkeypatch.setattr(time, "monotonic", lambda: self.now)
        url = f"tcp://127.0.0.1:{server.getsockname()[1]}"
        self.adapter = types.SimpleNamespace(_server_url=url, _mq_timeout=5, is_healthy=False)
        self.blocks, self.copies = BlockPool(8, True, 16), Copies(self.adapter)
        self.held, pages = HeldPages(self.blocks), self.blocks.get_new_blocks(3)
        self.copies.began(self.store, [0, *(page.block_id for page in pages)])
        self.free_after(1)
        self.blocks.free_blocks(pages)

    def free_after(self, seconds: int) -> int:
        for _ in range(seconds):
            self.now += 1
            self.held.hold_only(self.copies.busy_pages())
        return self.blocks.get_num_free_blocks()


@pytest.fixture
def engine(monkeypatch) -> Iterator[Engine]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield Engine(monkeypatch, server)


def test_a_paused_server_keeps_them_until_it_answers(engine):
    assert engine.free_after(20) == 4
    engine.store.set_result(True)
    assert engine.free_after(1) == 7


def test_a_dead_one_does_not(engine):
    assert engine.free_after(1) == 4
    engine.server.shutdown(socket.SHUT_RD)  # It no longer listens, and no other test can take its port.
    assert engine.free_after(1) == 7


def test_nor_does_one_that_was_started_again(engine):
    engine.adapter.is_healthy = True
    assert engine.free_after(4) == 4
    assert engine.free_after(1) == 7


@pytest.mark.parametrize(("stored", "limit"), [(0, 0), (48, 0), (64, 112)])
def test_no_store_begins_at_a_page_that_has_left_its_window(monkeypatch, stored, limit):
    spec = SlidingWindowSpec(
        block_size=16, num_kv_heads=1, head_size=1, dtype=torch.float32, sliding_window=32
    )
    layout = KVCacheConfig(16, [], [KVCacheGroupSpec(["layer"], spec)])
    cache = KVCacheManager(layout, 1024, 16, 16, enable_caching=False)
    request = Request("request", [0] * 112, SamplingParams(), None)
    cache.allocate_slots(request, 96)
    request.num_computed_tokens = 96
    cache.allocate_slots(request, 16)

    tracker = types.SimpleNamespace(request_id="request", num_stored_tokens=stored, max_offload_tokens=None)
    connector, step = object.__new__(LMCacheMPConnector), SchedulerOutput.make_empty()
    connector._kv_cache_manager, connector.request_trackers = cache, {"request": tracker}
    connector._origins = types.SimpleNamespace(step=lambda _: {"request": 112})
    connector._yet_to_run, connector._retrieving = set(), set()
    step.num_scheduled_tokens = {"request": 16}
    monkeypatch.setattr(
        LMCacheMPConnector.__base__, "build_connector_meta", lambda *_: tracker.max_offload_tokens
    )
    assert connector.build_connector_meta(step) == limit
