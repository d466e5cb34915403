"""Ends a prefill engine's answer only once its state is in the pool, so that the decoder behind it hits.

A proxy asks a prefill engine for one token, and goes to the decoder as soon as that answer has ended. The
engine goes on with other requests, and only that answer is kept back. It is kept whole, since the front end
reads a token in the light of why the answer ended. vLLM gives a connector no say in that, so this wraps the
scheduler's outputs.
"""

import dataclasses
import functools
import itertools
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs
from vllm.v1.outputs import LogprobsLists
from vllm.v1.request import Request


class _Answer(NamedTuple):
    output: EngineCoreOutput
    logprobs: LogprobsLists | None  # 0.36 packs them for the whole batch. 0.32 has them in the output.


@dataclasses.dataclass
class _End:
    client: int
    answer: _Answer
    deadline: float


class Handoffs:
    def __init__(self, cache: KVCacheManager, is_saving: Callable[[str], bool], timeout: float) -> None:
        """For the engine that has this cache."""
        self._is_saving = is_saving
        self._timeout = timeout
        self._prefills: set[str] = set()
        self._kept: list[_End] = []
        self._late = ""  # While this request's save goes on the pool is slow, and nobody waits for it.
        _wrap_vllm()
        cache.rangewell_handoffs = self

    def request_ended(self, request: Request) -> None:
        if self._timeout and request.sampling_params is not None and request.max_tokens == 1:
            self._prefills.add(request.request_id)

    def edit(self, outputs: dict[int, EngineCoreOutputs]) -> None:
        """Changes one step's outputs, which are listed by front end."""
        now = time.monotonic()
        kept, self._kept = self._kept, []
        for end in kept:
            if self._is_saving(request_id := end.answer.output.request_id):
                if now < end.deadline:
                    self._kept.append(end)
                    continue
                self._late = request_id
            batch = outputs.setdefault(end.client, EngineCoreOutputs())
            _pack(batch, [*_unpack(batch), end.answer])
        for client, batch in outputs.items() if self._prefills else ():
            answers = _unpack(batch)
            waiting = [each for each in answers if self._must_wait(each.output)]
            if waiting:
                self._kept += [_End(client, each, now + self._timeout) for each in waiting]
                _pack(batch, [each for each in answers if not self._must_wait(each.output)])
        self._prefills.clear()

    def _must_wait(self, output: EngineCoreOutput) -> bool:
        return (
            output.request_id in self._prefills
            and not output.kv_transfer_params  # Another connector hands the state over.
            and self._is_saving(output.request_id)
            and not self._is_saving(self._late)
        )


def _unpack(batch: EngineCoreOutputs) -> list[_Answer]:
    packed = getattr(batch, "packed_logprobs", None)
    return [_Answer(each, packed and packed.slice_request(at)) for at, each in enumerate(batch.outputs)]


def _pack(batch: EngineCoreOutputs, answers: list[_Answer]) -> None:
    batch.outputs = [each.output for each in answers]
    if given := [each.logprobs for each in answers if each.logprobs]:
        # Each step has as many columns as its requests asked for, and the front end ignores any more.
        width = max(each.logprobs.shape[1] for each in given)

        def joined(arrays: list[np.ndarray]) -> np.ndarray:
            return np.concatenate([np.pad(each, [(0, 0), (0, width - each.shape[1])]) for each in arrays])

        rows = [len(each.logprobs.logprobs) if each.logprobs else 0 for each in answers]
        batch.packed_logprobs = LogprobsLists(
            joined([each.logprob_token_ids for each in given]),
            joined([each.logprobs for each in given]),
            np.concatenate([each.sampled_token_ranks for each in given]),
            list(itertools.accumulate(rows[:-1], initial=0)),
        )


@functools.cache
def _wrap_vllm() -> None:
    update = Scheduler.update_from_output

    def update_and_edit(scheduler: Scheduler, *arguments: Any, **options: Any) -> Any:
        outputs = update(scheduler, *arguments, **options)
        if handoffs := getattr(scheduler.kv_cache_manager, "rangewell_handoffs", None):
            handoffs.edit(outputs)
        return outputs

    Scheduler.update_from_output = update_and_edit
