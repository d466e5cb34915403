"""When the scheduler saves a request, and which of vLLM's pages it keeps for that."""

import time

import pytest
from vllm import SamplingParams
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs, FinishReason
from vllm.v1.request import Request, RequestStatus

from rangewell import kv
from rangewell.vllm.handoffs import Handoffs
from rangewell.vllm.messages import Part, Reports, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.saves import Saves
from rangewell.vllm.settings import Settings

GROUP = kv.Group(kv.Layout("model", "uint8", layers=2, bytes_per_token=4, block_tokens=16), 16)


class Engine:
    """Drives `Saves` as vLLM's scheduler does, with 63 pages."""

    def __init__(self, group: kv.Group = GROUP, workers: int = 1, lookahead: int = 0) -> None:
        self.blocks = BlockPool(64, True, 16)
        self.tables: dict[str, list[list[int]]] = {}
        ranks = [(Part(group, 0),)] * workers
        prompts = Prompts(16, 16, lookahead)
        self.saves = Saves(Settings(), ranks, self.blocks, lambda _page: True, prompts, Recorder())

    def add(self, name: str, pages: list[int] | range, max_tokens: int = 99, **transfer: object) -> Request:
        sampling = SamplingParams(max_tokens=max_tokens, extra_args={"kv_transfer_params": transfer or None})
        request = Request(name, [0] * (16 * len(pages) + 1), sampling, None)
        request.block_hashes = [b"%d" % block for block in range(len(pages) + 1)]
        self.tables[name] = [[*pages, 63]]
        self.saves.request_arrived(request)
        return request

    def step(self, *requests: Request, **fields: object) -> list[Save]:
        """Each request computes all its tokens, and gives one more."""
        step = SchedulerOutput.make_empty()
        vars(step).update(fields)
        step.num_scheduled_tokens = {
            each.request_id: each.num_tokens - each.num_computed_tokens for each in requests
        }
        saves = self.saves.step(step, self.tables.__getitem__)
        for request in requests:
            request.num_computed_tokens = request.num_tokens
            request.append_output_token_ids(0)
        return saves

    def prefill(self, name: str, pages: list[int] | range) -> list[Save]:
        assert self.step(self.add(name, pages)) == []  # It would begin before its pages were computed.
        return self.step()

    def abort(self, request: Request) -> list[Save]:
        request.status = RequestStatus.FINISHED_ABORTED
        self.saves.request_ended(request, self.tables[request.request_id])
        return self.step()

    def end(self, saves: list[Save]) -> None:
        numbers = [save.number for save in saves]
        self.saves.hear(Reports(copied=numbers, ended=numbers))


def test_saves_that_are_stuck_leave_the_engine_half_of_its_pages():
    engine = Engine()
    stuck = engine.prefill("first", range(1, 15)) + engine.prefill("second", range(15, 29))
    assert not engine.prefill("one too many", range(29, 43))
    stuck += engine.prefill("with a shared prefix", range(15, 33))
    assert len(stuck) == 3
    engine.end(stuck)
    assert engine.blocks.get_num_free_blocks() == 63
    assert engine.prefill("long, but alone", range(1, 60))


def test_the_pages_that_they_take_from_vllms_cache_count_too(monkeypatch):
    engine = Engine(kv.Group(GROUP.layout, 16, reach=16 * 20))
    cached = iter(engine.blocks.blocks[10:])
    monkeypatch.setattr(engine.blocks, "get_cached_block", lambda _hash, _groups: [next(cached)])
    left_behind = [engine.blocks.null_block.block_id] * 20
    assert engine.prefill("first", [*left_behind, 1])
    assert not engine.prefill("second", [*left_behind, 2])
    assert engine.blocks.get_num_free_blocks() >= 32


def test_a_request_that_found_no_room_is_saved_once_there_is_some():
    engine = Engine()
    stuck = engine.prefill("first", range(1, 30))
    request = engine.add("second", range(30, 40))
    assert engine.step(request) == engine.step(request) == []
    engine.end(stuck)
    engine.step(request)
    assert [save.checkpoints for save in engine.step()] == [[160]]


def test_pages_outlive_their_request_until_every_worker_has_copied_them(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    engine = Engine(workers=2)
    pages = engine.blocks.get_new_blocks(3)
    request = engine.add("leaves", [page.block_id for page in pages])
    engine.step(request)
    assert not engine.saves.frees_pages_soon
    (save,) = engine.abort(request)
    engine.blocks.free_blocks(pages)
    assert engine.saves.frees_pages_soon
    monkeypatch.setattr(time, "monotonic", lambda: 1.0)
    assert not engine.saves.frees_pages_soon
    for _ in range(2):
        assert engine.blocks.get_num_free_blocks() == 60
        engine.saves.hear(Reports(copied=[save.number]))
    assert engine.blocks.get_num_free_blocks() == 63


@pytest.mark.parametrize("resumed", [True, False])
def test_an_aborted_requests_answer_is_saved_unless_it_has_yet_to_run_after_a_preemption(resumed):
    """Until then, another connector may be loading its pages."""
    engine = Engine()
    request = engine.add("aborted", [1, 2])
    assert [save.checkpoints for _ in range(20) for save in engine.step(request)] == [[32]]
    engine.step(*[request] * resumed, preempted_req_ids={"aborted"})
    assert [save.checkpoints for save in engine.abort(request)] == [[48]] * resumed


@pytest.mark.parametrize(("lookahead", "saved"), [(1, 32), (2, 16)])
def test_state_that_a_draft_model_will_write_again_is_not_saved(lookahead, saved):
    assert Engine(lookahead=lookahead).prefill("drafts", [1, 2])[0].checkpoints == [saved]


@pytest.mark.parametrize(
    ("limit", "saved"),
    [(0, []), (15, []), (16, [16]), (40, [32]), (48, [32, 48]), (None, [32, 48]), (-1, [32, 48])],
)
def test_a_request_may_limit_what_is_saved_of_it(limit: int | None, saved: list[int]) -> None:
    engine = Engine()
    request = engine.add("private", [1, 2], max_offload_tokens=limit)
    saves = [save for _ in range(20) for save in engine.step(request)] + engine.abort(request)
    assert [save.checkpoints[-1] for save in saves] == saved


def test_a_slow_pool_delays_the_end_of_one_prefill_and_not_of_those_after_it(monkeypatch):
    engine = Engine()
    handoffs = Handoffs(engine, engine.saves.is_saving, timeout=1)

    def ended_at(now: float, *prefills: str) -> list[str]:
        monkeypatch.setattr(time, "monotonic", lambda: now)
        for name in prefills:
            engine.step(request := engine.add(name, [1, 2], max_tokens=1))
            handoffs.request_ended(request)
        outputs = [EngineCoreOutput(name, [0], finish_reason=FinishReason.LENGTH) for name in prefills]
        handoffs.edit({0: (batch := EngineCoreOutputs(outputs=outputs))})
        return [output.request_id for output in batch.outputs if output.finished]

    assert ended_at(0, "first") == ended_at(0.9) == []
    assert ended_at(1) == ["first"]
    assert ended_at(2, "second") == ["second"]
