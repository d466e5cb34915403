"""Checks that this vLLM gives right answers with the pool. Run it before opting in to a release."""

import contextlib
import dataclasses
import itertools
import math
import os
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from rangewell.kv import check

_PROMPTS_WITH_PAGES = 4  # To make it preempt, the engine is left pages for only so many.


class Engine:
    """One in this process, so that its pages can be taken away once the size of a block is known."""

    def __init__(self, engine: Any) -> None:
        from rangewell.vllm import releases

        self._engine = engine
        self._scheduler = engine.engine_core.engine_core.scheduler
        self._cache = self._scheduler.kv_cache_manager
        self._names = map(str, itertools.count())
        groups = releases.cache_groups(self._cache.kv_cache_config)
        self.block_tokens = math.lcm(*(group.block_tokens for group in groups if group.stored))
        if (longest := check.longest_prompt(self.block_tokens)) > engine.model_config.max_model_len:
            raise check.Failed(f"the check needs a --max-model-len of at least {longest}")

    def answer(self, prompts: Sequence[list[int]], salt: str, tokens: int) -> list[check.Answer]:
        return self._finish([self._add(prompt, salt, tokens) for prompt in prompts])

    def preempting(
        self, prompts: Sequence[list[int]], salt: str, tokens: int
    ) -> tuple[list[check.Answer], int]:
        from rangewell.vllm import releases

        self.forget()
        names = [self._add(prompt, salt, tokens) for prompt in prompts]
        requests, pages = list(self._scheduler.requests.values()), self._cache.block_pool
        left = _PROMPTS_WITH_PAGES * releases.pages_to_compute(self._cache, requests[0])
        taken = pages.get_new_blocks(max(pages.get_num_free_blocks() - left, 0))
        answers = self._finish(names)
        pages.free_blocks(taken)
        return answers, sum(request.num_preemptions for request in requests)

    def forget(self) -> None:
        if not self._engine.reset_prefix_cache():
            raise check.Failed("the engine could not empty its own cache, so some of its pages have leaked")

    def _add(self, prompt: list[int], salt: str, tokens: int) -> str:
        from vllm import SamplingParams

        sampling = SamplingParams(
            temperature=0,
            max_tokens=tokens,
            ignore_eos=True,
            detokenize=False,
            logprobs=check.LOGPROBS,
            extra_args={"kv_transfer_params": {"rangewell": {"ttl": 600}}},
        )
        name = next(self._names)
        self._engine.add_request(name, {"prompt_token_ids": prompt, "cache_salt": salt}, sampling)
        return name

    def _finish(self, names: list[str]) -> list[check.Answer]:
        outputs: dict[str, Any] = {}
        while self._engine.has_unfinished_requests():
            outputs |= {each.request_id: each for each in self._engine.step() if each.finished}
        return [_answer_of(outputs[name]) for name in names]


def _answer_of(output: Any) -> check.Answer:
    (answer,) = output.outputs
    logprobs = [{token: each.logprob for token, each in step.items()} for step in answer.logprobs]
    return check.Answer(list(answer.token_ids), logprobs, output.num_cached_tokens or 0)


def _start(arguments: list[str], complete: Callable[[Mapping[str, Any]], dict[str, Any]]) -> Iterator[Engine]:
    from vllm import EngineArgs, LLMEngine
    from vllm.config import KVTransferConfig
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    parser = EngineArgs.add_cli_args(FlexibleArgumentParser(prog="python -m rangewell.vllm.check"))
    known, unknown = parser.parse_known_args(["--model", *arguments])
    if unknown:
        print(f"Rangewell's check leaves out what is no option of the engine itself: {' '.join(unknown)}")
    options = EngineArgs.from_cli_args(known)
    given = options.kv_transfer_config
    ours = given.kv_connector_extra_config if given and given.kv_connector == "RangewellConnector" else {}
    transfer = KVTransferConfig(
        kv_connector="RangewellConnector",
        kv_role="kv_both",
        kv_connector_extra_config=complete(ours) | {"always_load": True},
    )
    # No router may take it for an engine that serves.
    apart = {"served_model_name": "rangewell-check", "kv_events_config": None}
    options = dataclasses.replace(options, kv_transfer_config=transfer, enable_prefix_caching=True, **apart)
    options.max_num_seqs = options.max_num_seqs and max(options.max_num_seqs, check.CROWD)
    engine = LLMEngine.from_engine_args(options)
    try:
        yield Engine(engine)
    finally:
        with contextlib.suppress(Exception):
            engine.engine_core.shutdown()


if __name__ == "__main__":
    os.environ["VLLM_ENABLE_V1_MULTIPROCESSING"] = "0"
    import vllm

    sys.exit(check.main("vLLM", __doc__, vllm.__version__, _start))
