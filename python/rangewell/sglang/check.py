"""Checks that this SGLang gives right answers with the pool. Run it before opting in to a release."""

import argparse
import json
import os
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from rangewell.kv import check

_BACKEND = {
    "backend_name": "rangewell",
    "module_path": "rangewell.sglang",
    "class_name": "RangewellStorage",
    "hicache_storage_pass_prefix_keys": True,
    "prefetch_threshold": 1,
}
_FLUSH_TIMEOUT = 120.0


class Engine:
    def __init__(self, engine: Any, page_tokens: int) -> None:
        self._engine = engine
        self.block_tokens = page_tokens

    def answer(self, prompts: Sequence[list[int]], salt: str, tokens: int) -> list[check.Answer]:
        return self.preempting(prompts, salt, tokens)[0]

    def preempting(
        self, prompts: Sequence[list[int]], salt: str, tokens: int
    ) -> tuple[list[check.Answer], int]:
        outputs = self._engine.generate(
            input_ids=list(prompts),
            sampling_params={"temperature": 0, "max_new_tokens": tokens, "ignore_eos": True},
            return_logprob=True,
            top_logprobs_num=check.LOGPROBS,
            cache_salt=salt,
        )
        return list(map(_answer_of, outputs)), sum(each["meta_info"]["num_retractions"] for each in outputs)

    def forget(self) -> None:
        deadline = time.monotonic() + _FLUSH_TIMEOUT
        while not self._engine.flush_cache().success:  # It refuses while a save is under way.
            if time.monotonic() > deadline:
                raise check.Failed("the engine could not empty its own cache")
            time.sleep(0.05)


def _answer_of(output: dict[str, Any]) -> check.Answer:
    details = output["meta_info"]
    logprobs = [{token: value for value, token, _ in step} for step in details["output_top_logprobs"]]
    return check.Answer(output["output_ids"], logprobs, details["cached_tokens"])


def _start(arguments: list[str], complete: Callable[[Mapping[str, Any]], dict[str, Any]]) -> Iterator[Engine]:
    import sglang
    from sglang.srt.plugins import load_plugins
    from sglang.srt.server_args import prepare_server_args

    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--hicache-storage-backend-extra-config", type=json.loads, default={}, dest="given")
    parser.add_argument("--page-size", type=int, default=64)
    parser.add_argument("--max-running-requests", type=int)
    known, rest = parser.parse_known_args(arguments)
    ours = [
        *(
            f"--page-size={known.page_size}",
            "--enable-hierarchical-cache",
            "--hicache-storage-backend=dynamic",
        ),
        *("--hicache-storage-prefetch-policy=wait_complete", "--hicache-write-policy=write_through"),
        *("--hicache-storage-backend-extra-config", json.dumps(complete(known.given) | _BACKEND)),
    ]
    if known.max_running_requests:
        ours.append(f"--max-running-requests={max(known.max_running_requests, check.CROWD)}")
    load_plugins()
    engine = sglang.Engine(server_args=prepare_server_args(["--model-path", *rest, *ours]))
    try:
        yield Engine(engine, known.page_size)
    finally:
        engine.shutdown()


if __name__ == "__main__":
    os.environ["SGLANG_TEST_RETRACT"] = "1"  # It then preempts one of a batch's requests every few steps.
    import sglang

    sys.exit(check.main("SGLang", __doc__, sglang.__version__, _start))
