"""Times this engine's loads and prefills as its requests feel them, for a kv.LoadPolicy to learn from."""

import time
from collections.abc import Iterable

from vllm.v1.request import Request

from rangewell import kv


class Costs:
    """Whole requests are timed, since vLLM may schedule a step before the last one has run."""

    def __init__(self, policy: kv.LoadPolicy) -> None:
        self._policy = policy
        self._loads: dict[str, tuple[int, float]] = {}
        self._prefills: dict[Request, tuple[int, float]] = {}

    def load_began(self, request: Request, tokens: int) -> None:
        self._loads[request.request_id] = tokens, time.monotonic()

    def loads_ended(self, request_ids: Iterable[str]) -> None:
        for request_id in self._loads.keys() & request_ids:
            tokens, began = self._loads.pop(request_id)
            self._policy.record_load(tokens, time.monotonic() - began)

    def prefill_began(self, request: Request, tokens: int) -> None:
        self._prefills[request] = tokens, time.monotonic()

    def note_first_tokens(self) -> None:
        """Call this with every step."""
        for request in [each for each in self._prefills if each.num_output_tokens or each.is_finished()]:
            tokens, began = self._prefills.pop(request)
            if request.num_output_tokens:
                self._policy.record_compute(tokens, time.monotonic() - began)
