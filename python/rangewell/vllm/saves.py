"""Decides in the scheduler when a request is saved: as its prefill goes, when that ends, and when it does.

A save holds its pages by references of its own, so vLLM frees and preempts requests as if it were not there.
It travels with the step after the one that computes its last token, and begins before that step runs.
"""

import collections
import dataclasses
import itertools
import time
from collections.abc import Callable, Iterable, Sequence

from vllm.logger import init_logger
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from rangewell.kv.hybrid import alignment_of, resumes_anywhere
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm.checkpoints import Checkpoints
from rangewell.vllm.messages import Part, Reports, Save
from rangewell.vllm.metrics import Recorder
from rangewell.vllm.prompts import Prompts, offload_limit
from rangewell.vllm.settings import Settings
from rangewell.vllm.wishes import Wishes

_log = init_logger("vllm.rangewell")

# Each save makes an object, and so a lookup for every later match. In mid-prefill one has this many tokens.
_LEAST_TOKENS = 1024


@dataclasses.dataclass
class _Progress:
    request: Request
    limit: int  # No later token is saved.
    wishes: Wishes
    arrived: float  # vLLM's own moves on with each turn of a streaming session.
    saved: int = 0  # The last checkpoint that was given to the workers.
    is_running: bool = False  # Otherwise it may count as computed what has yet to be loaded.


@dataclasses.dataclass
class _Pending:
    save: Save
    copying: int  # The workers that still need its pages.
    storing: int  # Those that have yet to end it.


class Saves:
    def __init__(
        self,
        settings: Settings,
        ranks: Sequence[tuple[Part, ...]],
        blocks: BlockPool,
        knows_page: Callable[[int], bool],
        prompts: Prompts,
        recorder: Recorder,
    ) -> None:
        self._settings = settings
        self._prompts = prompts
        self._recorder = recorder
        self._workers = len(ranks)
        # With MLA, or fewer heads than ranks, several ranks hold the same state.
        self._equal_ranks = [
            [rank for rank, each in enumerate(ranks) if each == parts] for parts in set(ranks) if parts
        ]
        groups = {part.table: part.group for parts in ranks for part in parts}
        self._alignment = alignment_of(list(groups.values()))
        self._anywhere = resumes_anywhere(list(groups.values()))
        self._checkpoints = Checkpoints(blocks, groups, knows_page)
        self.pages_set_free = self._checkpoints.pages_set_free
        self._warnings = ThrottledLog(_log)
        self._progress: dict[str, _Progress] = {}
        self._prefilling: set[str] = set()
        self._refused: set[str] = set()  # These try again when a save has ended.
        self._numbers = itertools.count()
        self._pending: dict[int, _Pending] = {}
        self._pending_of: collections.Counter[str] = collections.Counter()
        self._orphans: dict[int, float] = {}  # The saves that hold an ended request's pages, and since when.
        self._unsent: list[Save] = []

    def __len__(self) -> int:
        return len(self._pending)

    def is_saving(self, request_id: str) -> bool:
        return request_id in self._pending_of

    @property
    def frees_pages_soon(self) -> bool:
        """If so, waiting is cheaper than a preemption. A slow pool is not waited for."""
        since = next(iter(self._orphans.values()), None)
        return since is not None and time.monotonic() < since + self._settings.match_timeout

    def request_arrived(self, request: Request) -> None:
        try:
            wishes = Wishes.parse(request.kv_transfer_params)
        except ValueError as mistake:  # A front end without our plug-in let it through.
            _log.warning("Rangewell saves nothing of %s: %s", request.request_id, mistake)
            return
        self._progress[request.request_id] = _Progress(
            request, offload_limit(request), wishes, request.arrival_time
        )
        self._prefilling.add(request.request_id)

    def step(self, step: SchedulerOutput, tables_of: Callable[[str], Sequence[list[int]]]) -> list[Save]:
        """Returns the saves that go with this step, and prepares those of what it computes."""
        saves, self._unsent = self._unsent, []
        for request_id in self._progress.keys() & (step.preempted_req_ids or ()):
            self._progress[request_id].is_running = False
        for request_id, tokens in step.num_scheduled_tokens.items():
            if (progress := self._progress.get(request_id)) is None:
                continue
            progress.is_running = True
            if request_id in self._prefilling:
                self._save_prefill(progress, progress.request.num_computed_tokens + tokens, tables_of)
        return saves

    def request_ended(self, request: Request, tables: Sequence[list[int]]) -> None:
        self._prefilling.discard(request.request_id)
        self._refused.discard(request.request_id)
        progress = self._progress.pop(request.request_id, None)
        if progress and progress.is_running and request.status != RequestStatus.FINISHED_ERROR:
            computed = request.num_computed_tokens - request.num_in_flight_tokens
            usable = self._prompts.usable_tokens(request, request.num_tokens)
            if not self._save(progress, min(computed, usable, progress.limit), tables):
                self._recorder.record(failed_saves=1)
        for number, pending in self._pending.items():
            if pending.copying and pending.save.request_id == request.request_id:
                self._orphans[number] = time.monotonic()

    def hear(self, reports: Reports) -> None:
        for number in reports.copied:
            pending = self._pending[number]
            pending.copying -= 1
            if not pending.copying:
                self._checkpoints.release(pending.save.page_ids)
                self._orphans.pop(number, None)
        for number in reports.ended:
            pending = self._pending[number]
            pending.storing -= 1
            if not pending.storing:
                del self._pending[number]
                self._pending_of -= collections.Counter([pending.save.request_id])
                self._prefilling |= self._refused
                self._refused.clear()

    def _save_prefill(
        self, progress: _Progress, computed: int, tables_of: Callable[[str], Sequence[list[int]]]
    ) -> None:
        request_id, end = progress.request.request_id, self._end_of_prompt(progress)
        if computed < end and not (self._anywhere and computed >= progress.saved + _LEAST_TOKENS):
            return
        had_room = self._save(progress, min(computed, end), tables_of(request_id))
        if not had_room:
            self._refused.add(request_id)
        if not had_room or computed >= end:
            self._prefilling.remove(request_id)

    def _save(self, progress: _Progress, tokens: int, tables: Sequence[list[int]]) -> bool:
        """Returns False if there is something new to save up to that token, and it can't be now."""
        request = progress.request
        with self._warnings.guard("Rangewell could not begin a save"):
            checkpoints, page_ids = self._checkpoints.find(request, tables, self._wanted(progress, tokens))
            if not checkpoints:
                return True
            # A slow pool must not hold all the engine's pages. One request alone may, so that any is saved.
            others = len(self._pending_of) - self.is_saving(request.request_id)
            if others >= self._settings.max_pending_saves:
                return False
            if others and not self._checkpoints.has_room_for(page_ids):
                return False
            prompt = self._prompts.prompt_of(request, checkpoints[-1])
            # The same ones each time, since a worker keeps a request's saves in order.
            ranks = [equals[hash(request.request_id) % len(equals)] for equals in self._equal_ranks]
            number, adapter = next(self._numbers), self._prompts.adapter_of(request)
            save = Save(
                request.request_id,
                prompt,
                page_ids,
                checkpoints,
                ranks,
                number,
                adapter,
                progress.wishes,
                progress.arrived,
            )
            self._checkpoints.hold(page_ids)
            self._pending[save.number] = _Pending(save, self._workers, self._workers)
            self._pending_of[request.request_id] += 1
            self._unsent.append(save)
            progress.saved = checkpoints[-1]
            _log.info("Rangewell is saving up to token %d for %s", progress.saved, request.request_id)
            return True
        return False

    def _wanted(self, progress: _Progress, tokens: int) -> Iterable[int]:
        wanted = [tokens]
        if not self._anywhere:
            wanted += [progress.request.shared_prefix_boundary, self._end_of_prompt(progress)]
        aligned = {min(each, tokens) // self._alignment * self._alignment for each in wanted}
        return sorted(each for each in aligned if each > progress.saved)

    def _end_of_prompt(self, progress: _Progress) -> int:
        usable = self._prompts.usable_tokens(progress.request, progress.request.num_prompt_tokens)
        return min(usable, progress.limit) // self._alignment * self._alignment
