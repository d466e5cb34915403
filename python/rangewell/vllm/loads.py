"""The scheduler's half of a hit: it matches prompts, and decides what the workers load."""

import concurrent.futures
import dataclasses
import time
from collections.abc import Iterable, Sequence

from vllm.logger import init_logger
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.link import Link
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm.adapters import Adapter
from rangewell.vllm.costs import Costs
from rangewell.vllm.messages import Load, Part
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.prompts import Prompts
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")

# A healthy match ends within this time of a request's arrival. Holding up the scheduler for that long is
# cheaper for the request than sitting out a whole step.
_BRIEF_WAIT = 0.002

_MATCH_FAILED = "Rangewell could not match a prompt, so it will be computed"


@dataclasses.dataclass
class _Lookup:
    began: float
    usable_tokens: int
    adapter: Adapter | None
    hit: concurrent.futures.Future[kv.Hit]
    local_tokens: int = 0  # What the engine held itself, when it last asked.


class Loads:
    def __init__(
        self, settings: Settings, ranks: Sequence[tuple[Part, ...]], prompts: Prompts, recorder: Recorder
    ) -> None:
        """`ranks` has the parts of each worker. A hit is what the pool has of them all."""
        self._settings = settings
        self._prompts = prompts
        self._recorder = recorder
        groups = list({part.group: None for parts in ranks for part in parts})
        self._link = Link(settings, lambda pool: kv.HybridCache(pool, groups), _log)
        token_bytes = max(
            sum(part.group.layout.block_bytes // part.group.block_tokens for part in parts) for parts in ranks
        )
        self._policy = kv.LoadPolicy(token_bytes, settings.load_timeout)
        self._costs = Costs(self._policy)
        self._warnings = ThrottledLog(_log)
        self._threads = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-match")
        self._lookups: dict[str, _Lookup] = {}
        self._unsent: list[Load] = []

    @property
    def suspended(self) -> bool:
        return self._link.suspended

    def start_match(self, request: Request) -> None:
        self.forget(request)
        with self._warnings.guard(_MATCH_FAILED):
            tokens = self._prompts.usable_tokens(request, request.num_tokens)
            prompt = self._prompts.prompt_of(request, tokens)
            if prompt.ids:
                began = time.monotonic()
                hit = self._threads.submit(self._match, request.request_id, prompt, began)
                self._lookups[request.request_id] = _Lookup(
                    began, tokens, self._prompts.adapter_of(request), hit
                )

    def may_load(self, request: Request) -> bool:
        return request.request_id in self._lookups

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """None while the match is under way."""
        lookup = self._lookups.get(request.request_id)
        if lookup and lookup.usable_tokens != self._prompts.usable_tokens(request, request.num_tokens):
            self.start_match(request)  # NIXL, for one, shortens a prompt once it has arrived.
            lookup = self._lookups.get(request.request_id)
        if lookup is None:
            return 0
        waited = time.monotonic() - lookup.began
        try:
            hit = lookup.hit.result(timeout=max(_BRIEF_WAIT - waited, 0))
        except concurrent.futures.TimeoutError:
            return None
        if hit.shared_tokens > max(hit.tokens, local_tokens, request.shared_prefix_boundary):
            # Two prompts have parted here, so more will. This has vLLM keep a checkpoint for us to save.
            request.shared_prefix_boundary = hit.shared_tokens
        lookup.local_tokens = local_tokens
        tokens = max(hit.tokens - local_tokens, 0)
        return tokens if self._settings.always_load or self._policy.worth_loading(tokens) else 0

    def start_load(self, request: Request, page_ids: Sequence[list[int]], tokens: int) -> None:
        # Forgetting the match gives a request one load. vLLM asks again after a failed one, and offering the
        # same match would keep it from ever computing.
        lookup = self._lookups.pop(request.request_id, None)
        if lookup is None:
            return
        start = lookup.local_tokens
        if not tokens:
            self._costs.prefill_began(request, request.num_tokens - start)
            return
        self._costs.load_began(request, tokens)
        hit = dataclasses.replace(lookup.hit.result(), tokens=start + tokens)
        timeout = self._policy.timeout(tokens)
        self._unsent.append(Load(request.request_id, hit, list(page_ids), start, timeout, lookup.adapter))

    def forget(self, request: Request) -> None:
        self._lookups.pop(request.request_id, None)

    def ended(self, request_ids: Iterable[str]) -> None:
        self._costs.loads_ended(request_ids)

    def step(self) -> list[Load]:
        """Returns the loads that go with this step."""
        self._costs.note_first_tokens()
        loads, self._unsent = self._unsent, []
        return loads

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        self._link.close()

    def _match(self, request_id: str, prompt: kv.Prompt, began: float) -> kv.Hit:
        deadline = began + self._settings.match_timeout
        hit = kv.Hit()
        with self._warnings.guard(_MATCH_FAILED), self._link.asking("matches", deadline) as (cache, deadline):
            hit = cache.match(prompt, timeout=deadline - time.monotonic())
            self._recorder.record(lookups=self._link.take_lookups(), matched_tokens=hit.tokens)
            if hit.tokens:
                last = list(hit.matches.values())[-1].pieces[-1].key
                _log.info("Rangewell matched %d tokens, ending in %s, for %s", hit.tokens, last, request_id)
        self._recorder.record(match_seconds=time.monotonic() - began)
        return hit
