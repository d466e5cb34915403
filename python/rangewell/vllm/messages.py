"""What the connector's two halves tell each other, through vLLM."""

import dataclasses

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorMetadata, KVConnectorWorkerMetadata

from rangewell import kv
from rangewell.vllm.adapters import Adapter
from rangewell.vllm.wishes import Wishes


@dataclasses.dataclass(frozen=True)
class Part:
    """State that a worker stores as one chain of objects."""

    group: kv.Group
    table: int  # Which of vLLM's tables of pages it follows. Several parts may follow one.


@dataclasses.dataclass
class Load:
    request_id: str
    hit: kv.Hit  # For all workers.
    page_ids: list[list[int]]  # For each table, the page of each block.
    start: int  # The tokens that the engine holds itself.
    timeout: float
    adapter: Adapter | None = None


@dataclasses.dataclass
class Save:
    request_id: str
    prompt: kv.Prompt
    page_ids: list[list[int]]
    checkpoints: list[int]
    ranks: list[int]  # Of several workers with the same state, only one stores it.
    number: int = 0  # A request may be saved several times.
    adapter: Adapter | None = None
    wishes: Wishes = dataclasses.field(default_factory=Wishes)
    arrived: float | None = None  # The request's `time.time()`.


@dataclasses.dataclass
class Transfers(KVConnectorMetadata):
    """From the scheduler to all workers, with each step."""

    loads: list[Load] = dataclasses.field(default_factory=list)
    saves: list[Save] = dataclasses.field(default_factory=list)  # Of what earlier steps computed.
    wants_parts: bool = False


@dataclasses.dataclass
class Reports(KVConnectorWorkerMetadata):
    """From the workers to the scheduler, with each step."""

    # By rank, since only a worker knows how its kernels pack a page. vLLM's handshake is meant for this, but
    # 0.32 has room in it for only one of an engine's connectors, and NIXL needs that.
    parts: dict[int, tuple[Part, ...]] = dataclasses.field(default_factory=dict)
    # Each worker names each save once in each: when it needs the pages no more, and when it has ended.
    copied: list[int] = dataclasses.field(default_factory=list)
    ended: list[int] = dataclasses.field(default_factory=list)
    stopped: bool = False  # The weights may have changed.
    adapters: list[Adapter] = dataclasses.field(default_factory=list)  # Loaded since the last report.
    # For each load that came up short: its request, the token at which that can be resumed, and the reason.
    short_loads: list[tuple[str, int, str]] = dataclasses.field(default_factory=list)

    def aggregate(self, other: "Reports") -> "Reports":
        return Reports(
            parts=self.parts | other.parts,
            copied=self.copied + other.copied,
            ended=self.ended + other.ended,
            stopped=self.stopped or other.stopped,
            adapters=self.adapters + other.adapters,
            short_loads=self.short_loads + other.short_loads,
        )
