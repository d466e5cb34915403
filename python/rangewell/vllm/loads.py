"""The scheduler's half of a hit: it matches prompts, and decides what the workers load."""

import concurrent.futures
import dataclasses
import time
from collections.abc import Collection, Iterable, Sequence

from vllm.logger import init_logger
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv import reasons
from rangewell.kv.accounts import Account, Accounts
from rangewell.kv.hybrid import alignment_of, chief_of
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
    declined: bool = False  # It is quicker to compute.


@dataclasses.dataclass
class _Loading:
    account: Account
    began: float
    stop: int
    reason: str = ""  # Why it came up short, at the rank where it did so most.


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
        self._alignment = alignment_of(groups)
        self._chief = chief_of(groups)
        self._accounts = Accounts(self._link.pool, recorder.record_miss, settings.match_timeout, _log)
        self._waiting: dict[str, Account] = {}  # Of the requests that have yet to be given pages.
        self._loading: dict[str, _Loading] = {}
        self._shut_out = False

    @property
    def in_use(self) -> bool:
        return not (self._link.suspended or self._shut_out)

    def start_match(self, request: Request) -> None:
        self.forget(request)
        account = self._waiting[request.request_id] = Account(request.request_id, request.num_tokens)
        with self._warnings.guard(_MATCH_FAILED):
            tokens = self._prompts.usable_tokens(request, request.num_tokens)
            prompt = self._prompts.prompt_of(request, tokens)
            if prompt.ids:
                began = time.monotonic()
                hit = self._threads.submit(self._match, account, prompt, began)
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
        if account := self._waiting.get(request.request_id):
            account.own = local_tokens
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
        tokens = max(hit.tokens - local_tokens, 0)
        lookup.declined = not (self._settings.always_load or self._policy.worth_loading(tokens))
        return 0 if lookup.declined else tokens

    def start_load(self, request: Request, page_ids: Sequence[list[int]], tokens: int) -> None:
        # Forgetting the match gives a request one load. vLLM asks again after a failed one, and offering the
        # same match would keep it from ever computing.
        lookup = self._lookups.pop(request.request_id, None)
        if (account := self._waiting.pop(request.request_id, None)) is None:
            return
        start = account.own
        self._explain(account, lookup, start + tokens)
        if lookup is None or not tokens:
            if lookup is not None:
                self._costs.prefill_began(request, request.num_tokens - start)
            self._accounts.settle(account)
            return
        self._costs.load_began(request, tokens)
        hit = dataclasses.replace(lookup.hit.result(), tokens=start + tokens)
        account.loaded = tokens
        self._loading[request.request_id] = _Loading(account, time.monotonic(), hit.tokens)
        pieces = hit.matches[self._chief.layout].pieces
        self._accounts.loading(account, [p for p in pieces if p.stop * self._chief.block_tokens > start])
        timeout = self._policy.timeout(tokens)
        self._unsent.append(Load(request.request_id, hit, list(page_ids), start, timeout, lookup.adapter))

    def forget(self, request: Request) -> None:
        self._lookups.pop(request.request_id, None)
        self._waiting.pop(request.request_id, None)

    def ended(self, request_ids: Collection[str], short_loads: Iterable[tuple[str, int, str]] = ()) -> None:
        """Each worker tells of a short load no later than the last does of its end."""
        self._costs.loads_ended(request_ids)
        for request_id, good, reason in short_loads:
            load = self._loading.get(request_id)
            if load and good < load.account.own + load.account.loaded:
                load.account.loaded, load.reason = good - load.account.own, reason
        for load in [self._loading.pop(each) for each in self._loading.keys() & request_ids]:
            load.account.load_seconds = time.monotonic() - load.began
            load.account.miss(load.reason, load.stop - load.account.own - load.account.loaded)
            self._accounts.settle(load.account)

    def step(self) -> list[Load]:
        """Returns the loads that go with this step."""
        self._costs.note_first_tokens()
        loads, self._unsent = self._unsent, []
        return loads

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        self._accounts.close()
        self._link.close()

    def _explain(self, account: Account, lookup: _Lookup | None, given: int) -> None:
        """Gives a reason for each token of the prompt's whole blocks after the first `given`."""
        stretches = []  # The token at which each ends, and its reason.
        if lookup is not None and lookup.hit.done():
            hit = lookup.hit.result()
            account.matched, account.missing_key = hit.tokens, hit.missing_key
            stretches.append((hit.tokens, reasons.CHEAPER if lookup.declined else reasons.OFF))
            stretches.append((lookup.usable_tokens, hit.reason or reasons.NEW))
        for stop, reason in [*stretches, (account.prompt - max(self._prompts.lookahead, 1), reasons.OFF)]:
            stop -= stop % self._alignment
            account.miss(reason, stop - given)
            given = max(given, stop)

    def _match(self, account: Account, prompt: kv.Prompt, began: float) -> kv.Hit:
        deadline = began + self._settings.match_timeout
        failures: list[Exception] = []
        with (
            self._warnings.guard(_MATCH_FAILED, failures.append),
            self._link.asking("matches", deadline) as (cache, deadline),
        ):
            hit = cache.match(prompt, timeout=deadline - time.monotonic())
            self._recorder.record(lookups=self._link.take_lookups(), matched_tokens=hit.tokens)
            if hit.tokens:
                last = list(hit.matches.values())[-1].pieces[-1].key
                _log.info(
                    "Rangewell matched %d tokens, ending in %s, for %s", hit.tokens, last, account.request
                )
        if failures:
            hit = kv.Hit(reason=reasons.reason_of(failures[0]))
        self._shut_out = reasons.shuts_out(hit.reason, failures)
        account.match_seconds = time.monotonic() - began
        self._recorder.record(match_seconds=account.match_seconds)
        return hit
