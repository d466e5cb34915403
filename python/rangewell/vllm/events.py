"""Adds to vLLM's KV events what this host's node holds, as blocks in the medium "CPU"."""

import copy
import functools
import time
import traceback
from collections.abc import Callable

import msgspec
from vllm.distributed.kv_events import (
    MEDIUM_CPU,
    AllBlocksCleared,
    BlockRemoved,
    BlockStored,
    EventPublisher,
    KVEventBatch,
)
from vllm.logger import init_logger
from vllm.v1.core.block_pool import BlockPool
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.hybrid import prompt_for
from rangewell.kv.residency import Residency
from rangewell.vllm.messages import Part, Transfers
from rangewell.vllm.settings import Settings

_log = init_logger("vllm.rangewell")


def publisher_of_caller() -> EventPublisher | None:
    """Call this under the scheduler's constructor.

    vLLM takes a connector's events only after a step, and a node also evicts while its engine is idle.
    """
    callers = (frame.f_locals.get("self", ()) for frame, _ in traceback.walk_stack(None))
    return next((each.kv_event_publisher for each in callers if hasattr(each, "kv_event_publisher")), None)


class Events:
    def __init__(self, settings: Settings, part: Part, blocks: BlockPool, publisher: EventPublisher) -> None:
        """`part` has full attention, which is all that routers count. It stands for the others."""
        self._part = part
        self._blocks = blocks
        self._requests: dict[str, Request] = {}
        self._ended: list[str] = []
        self._moving: dict[str, tuple[Request, kv.Prompt]] = {}
        self._send, publisher.publish = publisher.publish, self._send_vllms
        self._residency = Residency(settings, settings.local_node, part.group.layout, self._send_ours, _log)

    def request_arrived(self, request: Request) -> None:
        if not request.resumable:  # A streaming session's tokens are rewritten.
            self._requests[request.request_id] = request

    def request_ended(self, request: Request) -> None:
        self._ended.append(request.request_id)  # Its last save goes with the next step.

    def step(self, transfers: Transfers) -> None:
        group = self._part.group
        moves = [(load.request_id, load.hit.matches[group.layout].prompt) for load in transfers.loads]
        moves += [(s.request_id, prompt_for(group, s.prompt, s.checkpoints[-1])) for s in transfers.saves]
        for request_id, prompt in moves:
            if request := self._requests.get(request_id):
                self._moving[request_id] = request, prompt
        while self._ended:
            self._requests.pop(self._ended.pop(), None)

    def hear(self, is_saving: Callable[[str], bool], stopped: bool) -> None:
        if stopped:
            self._residency.withdraw()
        for request_id in [each for each in self._moving if not is_saving(each)]:
            request, prompt = self._moving.pop(request_id)
            self._residency.used(prompt, functools.partial(self._describe, request, len(prompt.ids)))

    def close(self) -> None:
        self._residency.close()

    def _describe(self, request: Request, count: int) -> list[BlockStored]:
        """vLLM's own event for the request's first blocks, as one for each."""
        size, blocks = self._part.group.block_tokens, copy.copy(self._blocks)
        blocks.kv_event_queue = []
        blocks.emit_cached_block_events(request, count, size, self._part.table)
        (whole,) = blocks.kv_event_queue
        lists = [
            name
            for name in ("block_hashes", "extra_keys", "lookahead_token_ids")
            if getattr(whole, name, None)
        ]
        return [
            msgspec.structs.replace(
                whole,
                parent_block_hash=whole.block_hashes[index - 1] if index else None,
                token_ids=whole.token_ids[index * size : (index + 1) * size],
                medium=MEDIUM_CPU,
                **{name: getattr(whole, name)[index : index + 1] for name in lists},
            )
            for index in range(count)
        ]

    def _send_ours(self, stored: bool, events: list[BlockStored]) -> None:
        hashes = [event.block_hashes[0] for event in events]
        removed = BlockRemoved(block_hashes=hashes, medium=MEDIUM_CPU, group_idx=self._part.table)
        self._send(KVEventBatch(ts=time.time(), events=events if stored else [removed]))

    def _send_vllms(self, batch: KVEventBatch) -> None:
        self._send(batch)
        if any(isinstance(event, AllBlocksCleared) for event in batch.events):
            self._residency.repeat()
