"""The half that lives in vLLM's scheduler: it matches prompts, and decides what workers load and save."""

import concurrent.futures
import dataclasses
import math
import random
import time
from collections.abc import Iterable, Sequence

from vllm.logger import init_logger
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.request import Request, RequestStatus

from rangewell import kv
from rangewell.kv.link import Link
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm.checkpoints import Checkpoints
from rangewell.vllm.costs import Costs
from rangewell.vllm.messages import Load, Save, Transfers
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")

# A healthy match ends within this time of a request's arrival. Holding up the scheduler for that long is
# cheaper for the request than sitting out a whole step.
_BRIEF_WAIT = 0.002

_COMPLETED = (RequestStatus.FINISHED_STOPPED, RequestStatus.FINISHED_LENGTH_CAPPED)
_MATCH_FAILED = "Rangewell could not match a prompt, so it will be computed"


@dataclasses.dataclass
class _Lookup:
    began: float
    hit: concurrent.futures.Future[kv.Hit]
    local_tokens: int = 0  # What the engine held itself, when it last asked.


class SchedulerSide:
    def __init__(
        self, settings: Settings, ranks: Sequence[tuple[kv.Group, ...]], blocks: BlockPool, recorder: Recorder
    ) -> None:
        """`ranks` has the groups of each tensor-parallel rank."""
        self._settings = settings
        self._recorder = recorder
        self._hash_tokens = blocks.hash_block_size
        self._block_tokens = math.gcd(*(group.block_tokens for group in ranks[0]))
        # With MLA, or fewer heads than ranks, several ranks hold the same state.
        self._ranks_by_state: dict[tuple[kv.Group, ...], list[int]] = {}
        for rank, groups in enumerate(ranks):
            self._ranks_by_state.setdefault(groups, []).append(rank)
        all_groups = [group for groups in self._ranks_by_state for group in groups]
        self._link = Link(settings, lambda pool: kv.HybridCache(pool, all_groups), _log)
        self._checkpoints = Checkpoints(blocks, ranks[0])
        token_bytes = sum(group.layout.block_bytes // group.block_tokens for group in ranks[0])
        self._policy = kv.LoadPolicy(token_bytes, settings.load_timeout)
        self._costs = Costs(self._policy)
        self._warnings = ThrottledLog(_log)
        self._threads = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-match")
        self._random = random.Random()  # vLLM seeds the global one.
        self._lookups: dict[str, _Lookup] = {}
        self._running: set[str] = set()
        self._next = Transfers()
        self._stopped = False

    def start_match(self, request: Request) -> None:
        if not self._may_use_pool(request):
            return
        with self._warnings.guard(_MATCH_FAILED):
            # The last token is always computed, since its logits are needed.
            prompt = self._prompt_of(request, request.num_tokens - 1)
            if prompt.ids:
                began = time.monotonic()
                hit = self._threads.submit(self._match, request.request_id, prompt, began)
                self._lookups[request.request_id] = _Lookup(began, hit)

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """None while the match is under way."""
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
        self._next.loads.append(Load(request.request_id, hit, list(page_ids), start, timeout))

    def note_step(self, preempted: Iterable[str], scheduled: Iterable[str]) -> None:
        self._running.difference_update(preempted)
        self._running.update(scheduled)

    def forget(self, request: Request) -> None:
        self._lookups.pop(request.request_id, None)
        self._running.discard(request.request_id)

    def start_save(self, request: Request, tables: Sequence[list[int]]) -> bool:
        """Returns whether the finished request's pages must be kept until the workers have saved them."""
        if not self._completed(request) or not self._may_use_pool(request):
            return False
        with self._warnings.guard("Rangewell could not begin a save"):
            checkpoints, page_ids, cached = self._checkpoints.find(request, tables)
            if not checkpoints:
                return False
            prompt = self._prompt_of(request, request.num_tokens - 1)
            ranks = [self._random.choice(equals) for equals in self._ranks_by_state.values()]
            # A slow pool must not hold all the engine's pages.
            if len(self._checkpoints) < self._settings.max_pending_saves and self._checkpoints.hold(
                request.request_id, tables, cached
            ):
                self._next.saves.append(Save(request.request_id, prompt, page_ids, checkpoints, ranks))
                return True
        self._recorder.record(failed_saves=1)
        return False

    def loads_ended(self, request_ids: Iterable[str]) -> None:
        self._costs.loads_ended(request_ids)

    def saves_ended(self, request_ids: Iterable[str]) -> None:
        for request_id in request_ids:
            self._checkpoints.release(request_id)

    def take_transfers(self) -> Transfers:
        self._costs.note_first_tokens()
        transfers, self._next = self._next, Transfers()
        return transfers

    def stop(self) -> None:
        """The workers already refuse every load and save. This spares requests the attempt."""
        self._stopped = True
        self._lookups.clear()

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        self._link.close()

    def _completed(self, request: Request) -> bool:
        """False for one that was aborted, whose pages may be in mid-load."""
        if request.status != RequestStatus.FINISHED_ABORTED:
            return request.status in _COMPLETED
        # vLLM finds stop strings in its front end, which then aborts the request. No connector is loading for
        # one that has run since it was last preempted.
        has_stop_strings = request.sampling_params is not None and bool(request.sampling_params.stop)
        return has_stop_strings and request.num_output_tokens > 0 and request.request_id in self._running

    def _may_use_pool(self, request: Request) -> bool:
        if request.lora_request is not None:
            # vLLM names an adapter by its path, and reads that again whenever the adapter has left its
            # memory, even in the middle of a request. So nobody can say which weights a request will meet.
            _log.warning_once("Rangewell does not use the pool for requests with a LoRA adapter")
            return False
        return not self._stopped

    def _prompt_of(self, request: Request, tokens: int) -> kv.Prompt:
        # vLLM's hashes already cover the tenant's cache_salt, images and embeddings.
        step = self._block_tokens // self._hash_tokens
        hashes = request.block_hashes[step - 1 : max(tokens, 0) // self._hash_tokens : step]
        return kv.Prompt.from_hashes(hashes, self._block_tokens)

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
