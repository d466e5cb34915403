"""Failures that are no `rangewell.Error` must not reach vLLM's step either."""

import torch
from vllm import SamplingParams
from vllm.v1.request import Request

from local_pool import eventually
from rangewell import kv
from rangewell.vllm.messages import Load, Save
from rangewell.vllm.scheduler import SchedulerSide
from rangewell.vllm.settings import Settings
from rangewell.vllm.worker import WorkerSide

LAYOUT = kv.Layout("model", "uint8", layers=2, bytes_per_token=4, block_tokens=16)
PROMPT = kv.Prompt.from_hashes(range(2), 16)
MALFORMED = Settings(pool="no:such:address")  # Connecting raises ValueError.


def test_loads_and_saves_end_and_give_their_pages_back():
    worker = WorkerSide(MALFORMED, LAYOUT, [torch.zeros(8, 64, dtype=torch.uint8) for _ in range(2)])
    worker.start_save(Save("saved", PROMPT, [1, 2]))
    worker.start_load(Load("loaded", [kv.Match(LAYOUT, PROMPT, ())], [3, 4], 0, 32))
    assert eventually(worker.take_ended_saves) == {"saved"}
    assert eventually(worker.take_ended_loads) == {"loaded": [3, 4]}
    worker.close()


def test_a_match_ends_as_a_miss():
    scheduler = SchedulerSide(MALFORMED, [LAYOUT], loads=True, saves=True)
    request = Request("matched", list(range(40)), SamplingParams(), None)
    request.block_hashes = [b"a", b"b"]
    scheduler.start_match(request)
    eventually(lambda: scheduler.tokens_to_load(request, 0) == 0)
    scheduler.close()
