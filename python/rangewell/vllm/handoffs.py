"""Ends a prefill engine's answer only once its state is in the pool, so that the decoder behind it hits.

A proxy asks a prefill engine for one token, and goes to the decoder as soon as that answer has ended. The
token leaves at once and the engine goes on with other requests: only the word that the answer has ended is
kept back. vLLM gives a connector no say in that, so this wraps the scheduler's outputs.
"""

import dataclasses
import functools
import time
from collections.abc import Callable
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs
from vllm.v1.request import Request

# The fields of an output that the front end reads only from a request's last.
_OF_THE_END = ("finish_reason", "stop_reason", "trace_headers", "ec_transfer_params", "spec_decode_metrics")


@dataclasses.dataclass
class _End:
    client: int
    output: EngineCoreOutput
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
            if self._is_saving(end.output.request_id):
                if now < end.deadline:
                    self._kept.append(end)
                    continue
                self._late = end.output.request_id
            _append(outputs.setdefault(end.client, EngineCoreOutputs()), end.output)
        for client, batch in outputs.items() if self._prefills else ():
            for output in filter(self._must_wait, batch.outputs):
                last = EngineCoreOutput(output.request_id, [])
                for field in _OF_THE_END:
                    setattr(last, field, getattr(output, field))
                    setattr(output, field, None)
                self._kept.append(_End(client, last, now + self._timeout))
        self._prefills.clear()

    def _must_wait(self, output: EngineCoreOutput) -> bool:
        return (
            output.request_id in self._prefills
            and not output.kv_transfer_params  # Another connector hands the state over.
            and self._is_saving(output.request_id)
            and not self._is_saving(self._late)
        )


def _append(batch: EngineCoreOutputs, output: EngineCoreOutput) -> None:
    batch.outputs.append(output)
    if packed := getattr(batch, "packed_logprobs", None):  # 0.36 lists where each output's logprobs begin.
        packed.cu_num_generated_tokens.append(len(packed.logprobs))


@functools.cache
def _wrap_vllm() -> None:
    update = Scheduler.update_from_output

    def update_and_edit(scheduler: Scheduler, *arguments: Any, **options: Any) -> Any:
        outputs = update(scheduler, *arguments, **options)
        if handoffs := getattr(scheduler.kv_cache_manager, "rangewell_handoffs", None):
            handoffs.edit(outputs)
        return outputs

    Scheduler.update_from_output = update_and_edit
