"""The scheduler learns what loads and prefills cost, and stops loading what is quicker to compute."""

import time

from vllm import SamplingParams
from vllm.v1.request import Request

from local_pool import PATIENCE, eventually
from rangewell import kv
from rangewell.vllm.loads import Loads
from rangewell.vllm.messages import Part
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.settings import Settings

GROUP = kv.Group(kv.Layout("model", "uint8", layers=1, bytes_per_token=1, block_tokens=16), 16)


def test_loads_that_take_longer_than_prefills_are_declined(shared_pool, pool, namespace, monkeypatch):
    kv.PrefixCache(pool, GROUP.layout).save(kv.Prompt.from_hashes([b"a", b"b"], 16), kv.Tensors([bytes(32)]))
    settings = Settings(pool=shared_pool.address, namespace=namespace, match_timeout=PATIENCE)
    scheduler = Loads(settings, [(Part(GROUP, 0),)], Prompts(16, 16), recorder := Recorder())
    clock, skipped = time.monotonic, [0.0]
    monkeypatch.setattr(time, "monotonic", lambda: clock() + skipped[0])

    def serve(first_hash: bytes, seconds: float) -> int:
        request = Request(f"request at {skipped}", list(range(40)), SamplingParams(), None)
        request.block_hashes = [first_hash, b"b"]
        scheduler.start_match(request)
        eventually(lambda: scheduler.tokens_to_load(request, 0) is not None)
        tokens = scheduler.tokens_to_load(request, 0)
        scheduler.start_load(request, [[1, 2]], tokens)
        skipped[0] += seconds
        scheduler.ended([request.request_id])
        request.append_output_token_ids(0)
        scheduler.step()
        return tokens

    assert serve(b"unknown", 10) == 0
    assert [serve(b"a", 1) for _ in range(4)] == [32] * 4
    loads = [serve(b"a", 100) for _ in range(8)]
    assert loads[-1] == 0
    missed = {name: sum(each) for name, each in recorder.take().data.items() if name.startswith("missed")}
    assert missed == {"missed_tokens new": 32, "missed_tokens cheaper_to_compute": 32 * loads.count(0)}
    scheduler.close()
