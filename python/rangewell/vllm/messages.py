"""What the connector's two halves tell each other, through vLLM."""

import dataclasses

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from rangewell import kv


@dataclasses.dataclass
class Greeting(KVConnectorHandshakeMetadata):
    """From each worker at the start, since only a worker knows how its kernels pack a page."""

    groups: tuple[kv.Group, ...]


@dataclasses.dataclass
class Load:
    request_id: str
    hit: kv.Hit  # For all ranks.
    page_ids: list[list[int]]  # For each group, the page of each block.
    start: int  # The tokens that the engine holds itself.
    timeout: float


@dataclasses.dataclass
class Save:
    request_id: str
    prompt: kv.Prompt
    page_ids: list[list[int]]
    checkpoints: list[int]
    ranks: list[int]  # Of several ranks with the same state, only one stores it.


@dataclasses.dataclass
class Transfers(KVConnectorMetadata):
    """From the scheduler to all workers, with each step."""

    loads: list[Load] = dataclasses.field(default_factory=list)
    saves: list[Save] = dataclasses.field(default_factory=list)


class Stopped(KVConnectorWorkerMetadata):
    """From a worker whose weights may have changed, with each step."""

    def aggregate(self, other: KVConnectorWorkerMetadata) -> "Stopped":
        return self
