"""Failures that are no `rangewell.Error` must not reach vLLM's step either."""

import logging

import pytest
import torch
from vllm import SamplingParams
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.request import Request, RequestStatus

from local_pool import eventually
from rangewell import kv
from rangewell.kv.weights import Weights
from rangewell.vllm.messages import Load, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.scheduler import SchedulerSide
from rangewell.vllm.settings import Settings
from rangewell.vllm.worker import WorkerSide

GROUP = kv.Group(kv.Layout("model", "uint8", layers=2, bytes_per_token=4, block_tokens=16), 16)
WEIGHTS = Weights(logging.getLogger())
MALFORMED = Settings(pool="no:such:address")  # Connecting raises ValueError.


def test_loads_and_saves_end_and_give_their_pages_back():
    layers = [torch.zeros(8, 64, dtype=torch.uint8) for _ in range(2)]
    worker = WorkerSide(MALFORMED, 0, {GROUP: kv.PagedMemory(layers)}, WEIGHTS, Recorder())
    load = Load("loaded", kv.Hit(32), [[3, 4]], 0, 1.0)
    worker.start_save(Save("saved", kv.Prompt.from_hashes(range(2), 16), [[1, 2]], [32], [0]))
    worker.start_load(load)
    assert eventually(worker.take_ended_saves) == {"saved"}
    assert eventually(worker.take_ended_loads) == [(load, 0)]
    worker.close()


def test_every_failed_save_names_its_request_though_warnings_are_held_back(caplog, monkeypatch):
    """The tests of aborted requests rely on this line to see a save that should never have begun."""
    log = logging.getLogger("vllm.rangewell")
    monkeypatch.setattr(log, "handlers", [caplog.handler])
    monkeypatch.setattr(log, "propagate", False)
    caplog.set_level(logging.INFO, log.name)
    layers = [torch.zeros(8, 64, dtype=torch.uint8) for _ in range(2)]
    worker = WorkerSide(MALFORMED, 0, {GROUP: kv.PagedMemory(layers)}, WEIGHTS, Recorder())
    for name in ("one", "two"):
        worker.start_save(Save(name, kv.Prompt.from_hashes(range(2), 16), [[1, 2]], [32], [0]))
        eventually(worker.take_ended_saves)
        assert f"Rangewell did not save {name}" in caplog.messages
    worker.close()
    assert [record.levelno for record in caplog.records].count(logging.WARNING) == 1


def test_a_match_ends_as_a_miss():
    scheduler = SchedulerSide(MALFORMED, [(GROUP,)], BlockPool(8, True, 16), Recorder())
    request = Request("matched", list(range(40)), SamplingParams(), None)
    request.block_hashes = [b"a", b"b"]
    scheduler.start_match(request)
    eventually(lambda: scheduler.tokens_to_load(request, 0) == 0)
    scheduler.close()


def test_saves_that_are_stuck_leave_the_engine_half_of_its_pages():
    scheduler = SchedulerSide(MALFORMED, [(GROUP,)], BlockPool(64, True, 16), Recorder())

    def is_held(name: str, pages: range) -> bool:
        request = Request(name, [0] * (16 * len(pages) + 1), SamplingParams(), None)
        request.block_hashes = [b"%d" % page for page in pages]
        request.num_computed_tokens, request.status = request.num_tokens, RequestStatus.FINISHED_STOPPED
        return scheduler.start_save(request, [list(pages)])

    assert is_held("first", range(1, 15))
    assert is_held("second", range(15, 29))
    assert not is_held("one too many", range(29, 43))
    assert is_held("with a shared prefix", range(15, 33))
    scheduler.saves_ended(["first", "second", "with a shared prefix"])
    assert is_held("long, but alone", range(1, 60))
    scheduler.close()


def test_the_pages_that_they_take_from_vllms_cache_count_too(monkeypatch):
    blocks = BlockPool(64, True, 16)
    cached = iter(blocks.blocks[10:])
    monkeypatch.setattr(blocks, "get_cached_block", lambda _hash, _groups: [next(cached)])
    scheduler = SchedulerSide(MALFORMED, [(kv.Group(GROUP.layout, 16, reach=16 * 20),)], blocks, Recorder())
    for name, own_page in [("first", 1), ("second", 2)]:
        request = Request(name, [0] * (16 * 21 + 1), SamplingParams(), None)
        request.block_hashes = [b"%d" % block for block in range(21)]
        request.num_computed_tokens, request.status = request.num_tokens, RequestStatus.FINISHED_STOPPED
        held = scheduler.start_save(request, [[blocks.null_block.block_id] * 20 + [own_page]])
        assert held == (name == "first")
    assert blocks.get_num_free_blocks() >= 32
    scheduler.close()


@pytest.mark.parametrize("resumed", [True, False])
def test_a_preempted_request_that_ends_on_a_stop_string_is_saved_once_it_has_run_again(resumed):
    """Until then, another connector may be loading its pages."""
    scheduler = SchedulerSide(MALFORMED, [(GROUP,)], BlockPool(8, True, 16), Recorder())
    request = Request("stopped", [0] * 40, SamplingParams(stop=["."]), None)
    request.append_output_token_ids([1])
    request.block_hashes, request.num_computed_tokens, request.num_preemptions = [b"a", b"b"], 40, 1
    scheduler.note_step([], ["stopped"])
    scheduler.note_step(["stopped"], ["stopped"] if resumed else [])
    request.status = RequestStatus.FINISHED_ABORTED
    assert scheduler.start_save(request, [[1, 2, 3]]) == resumed
    scheduler.close()
