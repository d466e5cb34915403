"""The half that lives in vLLM's scheduler: it matches prompts, and decides what workers load and save."""

import concurrent.futures
import dataclasses
import time
from collections.abc import Iterable

from vllm.logger import init_logger
from vllm.v1.request import Request, RequestStatus

import rangewell
from rangewell import kv
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm.link import Link, seconds_until
from rangewell.vllm.messages import Load, Save, Transfers
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")

# A healthy match ends within this time of a request's arrival. Holding up the scheduler for that long is
# cheaper for the request than sitting out a whole step.
_BRIEF_WAIT = 0.002

_COMPLETED = (RequestStatus.FINISHED_STOPPED, RequestStatus.FINISHED_LENGTH_CAPPED)


@dataclasses.dataclass
class _Lookup:
    began: float
    matches: concurrent.futures.Future[list[kv.Match]]
    local_tokens: int = 0  # What the engine held itself, when it last asked.


class SchedulerSide:
    def __init__(self, settings: Settings, layouts: list[kv.Layout], *, loads: bool, saves: bool) -> None:
        self._settings = settings
        self._layouts = layouts
        self._block_tokens = layouts[0].block_tokens
        self._loads = loads
        self._saves = saves
        self._link = Link(settings)
        self._warnings = ThrottledLog(_log)
        self._threads = concurrent.futures.ThreadPoolExecutor(settings.threads, "rangewell-match")
        self._lookups: dict[str, _Lookup] = {}
        self._saving: set[str] = set()
        self._next = Transfers()

    def start_match(self, request: Request) -> None:
        # The last token is always computed, since its logits are needed.
        prompt = self._prompt_of(request, request.num_tokens - 1)
        if self._loads and prompt.ids:
            began = time.monotonic()
            matches = self._threads.submit(self._match, request.request_id, prompt, began)
            self._lookups[request.request_id] = _Lookup(began, matches)

    def tokens_to_load(self, request: Request, local_tokens: int) -> int | None:
        """None while the match is under way."""
        lookup = self._lookups.get(request.request_id)
        if lookup is None:
            return 0
        waited = time.monotonic() - lookup.began
        try:
            matches = lookup.matches.result(timeout=max(_BRIEF_WAIT - waited, 0))
        except concurrent.futures.TimeoutError:
            return None
        lookup.local_tokens = local_tokens
        return max(min((match.tokens for match in matches), default=0) - local_tokens, 0)

    def start_load(self, request: Request, page_ids: list[int], tokens: int) -> None:
        # Forgetting the match gives a request one load. vLLM asks again after a failed one, and offering the
        # same match would keep it from ever computing.
        lookup = self._lookups.pop(request.request_id, None)
        if lookup is not None and tokens:
            start = lookup.local_tokens
            load = Load(request.request_id, lookup.matches.result(), page_ids, start, start + tokens)
            self._next.loads.append(load)

    def start_save(self, request: Request, page_ids: list[int]) -> bool:
        """Returns whether the finished request's pages must be kept until the workers have saved them."""
        self._lookups.pop(request.request_id, None)
        # An aborted request's pages may be in mid-load. And a slow pool must not hold all the engine's pages.
        if not self._saves or request.status not in _COMPLETED:
            return False
        if len(self._saving) >= self._settings.max_pending_saves:
            return False
        computed = min(request.num_computed_tokens - request.num_in_flight_tokens, request.num_tokens - 1)
        prompt = self._prompt_of(request, computed)
        if not prompt.ids:
            return False
        self._saving.add(request.request_id)
        self._next.saves.append(Save(request.request_id, prompt, page_ids[: len(prompt.ids)]))
        return True

    def saves_ended(self, request_ids: Iterable[str]) -> None:
        self._saving.difference_update(request_ids)

    def take_transfers(self) -> Transfers:
        transfers, self._next = self._next, Transfers()
        return transfers

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        self._link.close()

    def _prompt_of(self, request: Request, tokens: int) -> kv.Prompt:
        # vLLM's hashes already cover the LoRA adapter, the tenant's cache_salt, images and embeddings.
        hashes = request.block_hashes[: max(tokens, 0) // self._block_tokens]
        return kv.Prompt.from_hashes(hashes, self._block_tokens)

    def _match(self, request_id: str, prompt: kv.Prompt, began: float) -> list[kv.Match]:
        deadline = began + self._settings.match_timeout
        matches = []
        try:
            for layout in self._layouts:
                if time.monotonic() >= deadline:
                    raise rangewell.Timeout("match_timeout passed")
                matches.append(
                    self._link.cache(layout, deadline).match(prompt, timeout=seconds_until(deadline))
                )
                if not matches[-1].blocks:
                    return []
        except Exception as error:  # Whatever it was, the engine can compute the prompt.
            self._warnings.warn("Rangewell could not match a prompt, so it will be computed", error)
            return []
        tokens, last = min(match.tokens for match in matches), matches[0].pieces[-1].key
        _log.info("Rangewell matched %d tokens, ending in %s, for %s", tokens, last, request_id)
        return matches
