"""Steps a vLLM in this process, so that it takes back a chunk of one request for a more urgent one.

python -P tests/engines/vllm_connector/preempted.py MODEL POOL
"""

import os
import random
import sys

os.environ.update(
    VLLM_ENABLE_V1_MULTIPROCESSING="0",
    VLLM_CPU_OMP_THREADS_BIND="nobind",
    VLLM_HOST_IP="127.0.0.1",
    TORCHDYNAMO_DISABLE="1",
)

import vllm

from rangewell.vllm import loads

BLOCK = 128


def main() -> None:
    loads._BRIEF_WAIT = 60  # No step goes ahead while a match is under way, so each run takes the same steps.
    settings = {"pool": sys.argv[2], "always_load": True, "match_timeout": 60, "load_timeout": 60}
    connector = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": settings}
    llm = vllm.LLM(
        sys.argv[1],
        skip_tokenizer_init=True,
        enforce_eager=True,
        dtype="float32",
        max_model_len=2048,
        kv_cache_memory_bytes=32 << 20,
        gpu_memory_utilization=0.01,
        num_gpu_blocks_override=20,
        scheduling_policy="priority",
        long_prefill_token_threshold=2 * BLOCK,
        max_num_batched_tokens=4 * BLOCK,
        scheduler_reserve_full_isl=False,
        distributed_executor_backend="uni",
        kv_transfer_config={"kv_role": "kv_both", **connector},
    )
    engine, greedy = llm.llm_engine, vllm.SamplingParams(temperature=0, max_tokens=8)
    cache = engine.engine_core.engine_core.scheduler.kv_cache_manager

    def prompt(seed: str, tokens: int, salt: str = "shared") -> dict:
        return {"prompt_token_ids": random.Random(seed).choices(range(1024), k=tokens), "cache_salt": salt}

    # vLLM schedules such a request at once, though the connector has yet to hear from the workers.
    if vllm.__version__.startswith("0.32."):  # The kernels that 0.36 borrows lack one for this.
        scoring = vllm.SamplingParams(max_tokens=2, prompt_logprobs=1, detokenize=False)
        assert len(llm.generate(prompt("first", 300), scoring)[0].prompt_logprobs) == 300

    right = llm.generate(prompt("long", 1900, "apart"), greedy)[0].outputs[0].token_ids
    assert llm.reset_prefix_cache()

    # The long one takes 4 of the 19 pages, and then each takes 2 a step. The urgent one finds only one for
    # its last chunk. So it takes one of the two that the other was just given, and the first stays cached.
    allocate, given = cache.allocate_slots, []

    def allocate_and_note(request: vllm.v1.request.Request, *arguments: object, **options: object) -> object:
        pages = allocate(request, *arguments, **options)
        given.append((request.priority, pages is not None))
        return pages

    cache.allocate_slots = allocate_and_note
    answers, was_taken_back = {}, False
    engine.add_request("long", prompt("long", 1900), greedy, priority=9)
    while not given:
        engine.step()
    engine.add_request("urgent", prompt("urgent", 8 * BLOCK - 20), greedy, priority=0)
    while engine.has_unfinished_requests():
        given.clear()
        answers |= {each.request_id: each.outputs[0].token_ids for each in engine.step() if each.finished}
        was_taken_back |= given[:3] == [(9, True), (0, False), (0, True)]
    assert was_taken_back
    assert llm.reset_prefix_cache()
    (hit,) = llm.generate(prompt("long", 1900), greedy)
    assert hit.num_cached_tokens == 1900 // BLOCK * BLOCK
    assert hit.outputs[0].token_ids == right, "the pool has wrong state"
    assert answers["long"] == right, "the engine's own cache had wrong state"


if __name__ == "__main__":
    main()
