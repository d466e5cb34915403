"""Only state that this engine computed, or that the connector loaded, is saved."""

import os
import subprocess
import sys
import types
from pathlib import Path

import pytest
import torch
from vllm import SamplingParams
from vllm.utils.hashing import sha256
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, KVCacheGroupSpec
from vllm.v1.request import Request, RequestStatus

from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, environment_for
from rangewell import kv
from rangewell.vllm.checkpoints import Checkpoints
from rangewell.vllm.messages import Part
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.origins import Origins
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.saves import Saves
from rangewell.vllm.settings import Settings

BLOCK = 16
GROUP = kv.Group(kv.Layout("model", "uint8", layers=1, bytes_per_token=4, block_tokens=BLOCK), BLOCK)
PROMPT = random_tokens("origins", 6 * BLOCK + 1)


class Engine:
    """Drives vLLM's own cache as its scheduler does. That has room for the prompt and one more page."""

    def __init__(self, drafts: object = None) -> None:
        init_none_hash(sha256)
        spec = FullAttentionSpec(block_size=BLOCK, num_kv_heads=1, head_size=1, dtype=torch.float32)
        layout = KVCacheConfig(9, [], [KVCacheGroupSpec(["layer"], spec)])
        self.cache = KVCacheManager(layout, 1024, BLOCK, BLOCK)
        scheduling = types.SimpleNamespace(async_scheduling=False)
        config = types.SimpleNamespace(speculative_config=drafts, scheduler_config=scheduling)
        self.origins = Origins(config, self.cache)
        self.checkpoints = Checkpoints(self.cache.block_pool, {0: GROUP}, self.origins.knows_page)

    def admit(self, tokens: int, supplied: int = 0, ours: bool = False, **fields: object) -> Request:
        """The request takes what the cache has, then what a connector supplies, and computes so many more."""
        hasher = get_request_block_hasher(BLOCK, sha256)
        request = Request("request", PROMPT, SamplingParams(), None, block_hasher=hasher, **fields)
        hit, held, _ = self.cache.get_computed_blocks(request)
        pages = {"new_computed_blocks": hit, "num_external_computed_tokens": supplied}
        assert self.cache.allocate_slots(request, tokens, num_new_computed_tokens=held, **pages)
        self.origins.loads(request, supplied * ours)
        request.status, request.num_computed_tokens = RequestStatus.RUNNING, held + supplied
        self.step({request.request_id: tokens})
        request.num_computed_tokens += tokens
        return request

    def step(self, scheduled: dict[str, int]) -> None:
        step = SchedulerOutput.make_empty()
        step.num_scheduled_tokens = scheduled
        self.known = self.origins.step(step)

    def end(self, request: Request) -> int:
        """Returns how many of its blocks could be saved."""
        tables = self.cache.get_block_ids(request.request_id)
        wanted = range(BLOCK, request.num_computed_tokens + 1, BLOCK)
        saved, _ = self.checkpoints.find(request, tables, wanted)
        self.cache.free(request)
        return len(saved)


def test_what_was_loaded_from_the_pool_or_computed_is_saved_and_so_is_a_hit_on_it():
    engine = Engine()
    assert engine.end(engine.admit(BLOCK, supplied=2 * BLOCK, ours=True)) == 3
    assert engine.end(engine.admit(BLOCK)) == 4
    assert engine.known == {"request": 4 * BLOCK}


def test_what_another_connector_supplied_is_not_saved_nor_is_anything_on_top_of_it():
    engine = Engine()
    assert engine.end(engine.admit(BLOCK)) == 1
    assert engine.end(engine.admit(BLOCK, supplied=BLOCK)) == 1
    assert engine.end(engine.admit(BLOCK)) == 1  # After a hit in the engine's own cache.
    assert engine.end(engine.admit(BLOCK, supplied=BLOCK, ours=True)) == 1
    assert engine.known == {}

    assert engine.cache.reset_prefix_cache()
    assert engine.end(engine.admit(6 * BLOCK)) == 6  # In the same pages.


@pytest.mark.parametrize(("ours", "saved"), [(False, []), (True, [[6 * BLOCK]])])
def test_what_another_connector_loads_within_a_step_is_saved_neither_then_nor_later(ours, saved):
    """The request runs in the step of its load, so it is scheduled as one that has all of those tokens."""
    engine, given = Engine(), []
    blocks, prompts = engine.cache.block_pool, Prompts(BLOCK, BLOCK, 0)
    saves = Saves(Settings(), [(Part(GROUP, 0),)], blocks, engine.origins.knows_page, prompts, Recorder())

    def step(scheduled: dict[str, int], **fields: object) -> None:
        output = SchedulerOutput.make_empty()
        vars(output).update(fields, num_scheduled_tokens=scheduled)
        engine.origins.step(output)
        given.extend(save.checkpoints for save in saves.step(output, engine.cache.get_block_ids))

    hasher = get_request_block_hasher(BLOCK, sha256)
    request = Request("request", PROMPT, SamplingParams(), None, block_hasher=hasher)
    saves.request_arrived(request)
    supplied, rest = 2 * BLOCK, len(PROMPT) - 2 * BLOCK
    assert engine.cache.allocate_slots(request, rest, num_external_computed_tokens=supplied)
    engine.origins.loads(request, supplied * ours)
    request.status, request.num_computed_tokens = RequestStatus.RUNNING, supplied
    step({"request": rest}, has_sync_kv_loads=True)
    assert given == []

    request.num_computed_tokens += rest
    request.append_output_token_ids(0)
    assert engine.cache.allocate_slots(request, 1) is not None
    step({"request": 1})
    assert given == saved

    request.num_computed_tokens += 1
    request.status = RequestStatus.FINISHED_STOPPED
    saves.request_ended(request, engine.cache.get_block_ids("request"))
    step({})
    assert given == saved


def test_pages_whose_step_was_taken_back_are_no_hit():
    engine = Engine()
    request = engine.admit(BLOCK + 5)
    assert engine.cache.allocate_slots(request, 3 * BLOCK)
    engine.cache.free(request)
    engine.step({})
    assert engine.end(engine.admit(1)) == 1


@pytest.mark.parametrize(("drafts", "saved"), [(None, 2), ("ngram", 0)])
def test_a_streaming_session_is_not_saved_if_it_may_keep_the_state_of_dropped_drafts(drafts, saved):
    engine = Engine(drafts)
    assert engine.end(engine.admit(2 * BLOCK, resumable=True)) == saved


@pytest.mark.timeout(900)
@pytest.mark.parametrize("release", [CPU_RELEASE, NEWEST_RELEASE])
def test_real_vllm_gives_the_right_tokens_after_it_took_a_step_back(release, llama, cluster, tmp_path):
    """Its first request asks for the prompt's log-probabilities, which once ended the engine."""
    script = Path(__file__).with_name("preempted.py")
    environment = os.environ | environment_for(release, tmp_path)
    subprocess.run([sys.executable, "-P", script, llama, cluster.address], env=environment, check=True)
