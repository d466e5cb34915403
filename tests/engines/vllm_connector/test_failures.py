"""Failures that are no `rangewell.Error` must not reach vLLM's step either."""

import logging

import pytest
import torch
from vllm import SamplingParams
from vllm.v1.request import Request

from local_pool import eventually
from rangewell import kv
from rangewell.kv.weights import Weights
from rangewell.vllm.loads import Loads
from rangewell.vllm.messages import Load, Part, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.settings import Settings
from rangewell.vllm.worker import WorkerSide

GROUP = kv.Group(kv.Layout("model", "uint8", layers=2, bytes_per_token=4, block_tokens=16), 16)
WEIGHTS = Weights(logging.getLogger())
MALFORMED = Settings(pool="no:such:address")  # Connecting raises ValueError.


def test_loads_and_saves_end_and_give_their_pages_back():
    layers = [torch.zeros(8, 64, dtype=torch.uint8) for _ in range(2)]
    worker = WorkerSide(MALFORMED, 0, {Part(GROUP, 0): kv.PagedMemory(layers)}, WEIGHTS, Recorder())
    load = Load("loaded", kv.Hit(32), [[3, 4]], 0, 1.0)
    worker.start_save(Save("saved", kv.Prompt.from_hashes(range(2), 16), [[1, 2]], [32], [0], 7))
    worker.start_load(load)
    assert eventually(worker.take_ended_loads) == [(load, 0)]
    worker.close()
    reports = worker.take_reports()
    assert reports.copied == reports.ended == [7]


def test_every_failed_save_names_its_request_though_warnings_are_held_back(caplog, monkeypatch):
    """The tests of aborted requests rely on this line to see a save that should never have begun."""
    log = logging.getLogger("vllm.rangewell")
    monkeypatch.setattr(log, "handlers", [caplog.handler])
    monkeypatch.setattr(log, "propagate", False)
    caplog.set_level(logging.INFO, log.name)
    layers = [torch.zeros(8, 64, dtype=torch.uint8) for _ in range(2)]
    worker = WorkerSide(MALFORMED, 0, {Part(GROUP, 0): kv.PagedMemory(layers)}, WEIGHTS, Recorder())
    for name in ("one", "two"):
        worker.start_save(Save(name, kv.Prompt.from_hashes(range(2), 16), [[1, 2]], [32], [0]))
        eventually(lambda: worker.take_reports().ended)
        assert f"Rangewell did not save {name}" in caplog.messages
    worker.close()
    assert [record.levelno for record in caplog.records].count(logging.WARNING) == 1


@pytest.mark.parametrize(
    ("variable", "value"), [("RANGEWELL_TOKEN", "junk"), ("RANGEWELL_TOKEN_FILE", "/absent")]
)
def test_a_token_that_is_no_token_counts_as_denied(shared_pool, monkeypatch, variable, value):
    monkeypatch.setenv(variable, value)
    scheduler = Loads(
        Settings(shared_pool.address), [(Part(GROUP, 0),)], Prompts(16, 16), recorder := Recorder()
    )
    request = Request("matched", list(range(40)), SamplingParams(), None)
    request.block_hashes = [b"a", b"b"]
    scheduler.start_match(request)
    eventually(lambda: scheduler.tokens_to_load(request, 0) == 0)
    scheduler.start_load(request, [[1, 2]], 0)
    assert (scheduler.in_use, recorder.take().data.get("missed_tokens denied")) == (False, [32])
    scheduler.close()


def test_a_match_ends_as_a_miss():
    scheduler = Loads(MALFORMED, [(Part(GROUP, 0),)], Prompts(16, 16), Recorder())
    request = Request("matched", list(range(40)), SamplingParams(), None)
    request.block_hashes = [b"a", b"b"]
    scheduler.start_match(request)
    eventually(lambda: scheduler.tokens_to_load(request, 0) == 0)
    scheduler.close()
